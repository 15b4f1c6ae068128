package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.capture.PublishedSegment;
import reprise.capture.Salvaged;
import reprise.capture.SealedStream;
import reprise.capture.Segments;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.Generations.Origin;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.cut.CutIndex;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.describe.Sequences;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Stretch;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Salvages a capture whose first raw blocks have been freed. It takes the order up from a
 * checkpoint, and ends it at the last seam that could be ordered.
 */
final class SeamSalvage {
  private final CaptureStart old;
  private final OffLoop loop;
  private final Vault vault;
  private final Manifest capture;
  private final String folder;
  private final Progress progress;
  private final ManifestChain chain;
  private final Origin origin;
  private final int first;

  /** {@code folder} is the new capture's. */
  SeamSalvage(OffLoop loop, Vault vault, Manifest capture, String folder, Progress progress) {
    this.loop = loop;
    this.vault = vault;
    this.capture = capture;
    this.folder = folder;
    this.progress = progress;
    old = new CaptureStart(loop, vault, capture);
    chain = new ManifestChain(loop, vault, old.folder);
    origin = new Generations(chain).standing();
    first = Objects.requireNonNull(origin.first());
  }

  Closing run(Function<CaptureStart, Stop> stops) {
    Remains remains =
        Remains.read(loop, vault, old.folder)
            .orElseThrow(() -> Salvaged.nothing(capture, "its stop kept no raw streams"));
    new Checkpoints(old).requireThisBuild();
    List<PublishedSegment> published = publishAllSealed();
    List<Checkpoints.Head> heads = new Checkpoints(old).heads();
    SegmentManifest seam = lastSeam(published.size() - 1 + first, heads);
    EndState end =
        EndState.CODEC
            .decode(loop.require(vault, old.folder, End.KEY))
            .earlier(seam.seam(), seam.after(), capture.opening().digests());
    loop.put(vault, folder, End.KEY, EndState.CODEC.encode(end));
    Objects.requireNonNull(seam.rows()).saveAs(loop, vault, folder);
    loop.put(vault, folder, OrderingPass.MENDS, OrderingPass.MENDS_CODEC.encode(seam.mends()));

    var hidden = new HashSet<>(Set.of(Stop.CLOSING));
    heads.stream()
        .filter(it -> it.needs().manifests() > seam.number())
        .forEach(it -> hidden.add(it.folder()));
    var start =
        new CaptureStart(
            loop, new Redirected(vault, old.folder, folder, hidden), old.folder, old.opening);
    SavedOrder.Order order = orderUpTo(start, seam);
    report("copying the order");
    copyWhatIsLacking(remains, order.stream());
    var segments = new Segments(loop.env(), vault, folder);
    published
        .subList(0, seam.number() - first)
        .forEach(it -> loop.call(() -> segments.publish(it)));

    var unheld = new ArrayList<String>();
    Closing closing =
        stops
            .apply(start)
            .conclude(
                order,
                end,
                seam.streams().stream().map(Stretch::stream).toList(),
                seam.streams().stream().map(this::blocksOf).toList(),
                write -> unheld.add(Objects.requireNonNull(write.gap())));
    Gap obstacle =
        capture.gaps().stream()
            .filter(it -> it.toMicros() >= seam.seam().clock())
            .findFirst()
            .orElse(capture.gaps().getLast());
    capture.gaps().stream()
        .filter(it -> it.code() == Cause.LATE_GATEWAY)
        .forEach(it -> unheld.add(it.cause()));
    loop.call(() -> vault.folders(folder + "/")).forEach(it -> loop.call(() -> vault.delete(it)));
    // It is too late to end before these.
    return closing
        .doubting(unheld.stream().map(it -> Uncertainty.whole(Cause.POSSIBLE_BYPASS, it)).toList())
        .with(Salvaged.endingAt(capture, closing.wallMicros(), obstacle));
  }

  /** A stop that finds a gap does not wait for the planners. */
  private List<PublishedSegment> publishAllSealed() {
    SegmentManifest newest = chain.newest().orElseThrow();
    int sealed = newest.last() ? newest.number() : newest.number() + 1;
    if (published().size() + first < sealed) {
      try {
        order(
            old,
            number -> {
              if (number >= sealed) {
                throw Failure.refused("the chain ends here");
              }
              return chain.require(number);
            });
      } catch (Failure ended) {
        if (ended.kind != Failure.Kind.REFUSED) {
          throw ended;
        }
      }
    }
    return published();
  }

  private List<PublishedSegment> published() {
    var segments = new Segments(loop.env(), vault, old.folder);
    return loop.call(() -> segments.list(origin.generation().number(), 0));
  }

  /** If it can, one that no open transaction holds a stream's horizon behind. */
  private SegmentManifest lastSeam(int ordered, List<Checkpoints.Head> heads) {
    int oldest = heads.stream().mapToInt(it -> it.needs().manifests()).min().orElseThrow();
    if (oldest > ordered) {
      throw Salvaged.nothing(capture, "its raw streams were freed, and a checkpoint is lost");
    }
    for (int number = ordered; number >= oldest; number--) {
      SegmentManifest it = chain.require(number);
      if (it.streams().stream().allMatch(stream -> stream.horizon() > it.after())) {
        return it;
      }
    }
    return chain.require(ordered);
  }

  private SavedOrder.Order orderUpTo(CaptureStart start, SegmentManifest seam) {
    order(
        start,
        number -> {
          if (number > seam.number()) {
            throw Failure.failed("a planner still orders " + capture.name() + ": try again");
          }
          return number < seam.number() ? chain.require(number) : seam.asLast();
        });
    return new SavedOrder(start, origin.generation(), seam.seam()).find().orElseThrow();
  }

  private void order(CaptureStart start, IntFunction<SegmentManifest> manifests) {
    report("ordering the last segments");
    new ChainOrder(start, ChainOrder.Host.of(manifests)).run(origin);
  }

  private RawBlocks blocksOf(Stretch stream) {
    return new RawBlocks(
        loop,
        vault,
        GatewayControl.rawFolder(old.folder),
        SealedStream.firstBlocks(stream.stream(), stream.total()));
  }

  /** The new capture has all that was written since the checkpoint. */
  private void copyWhatIsLacking(Remains remains, String stream) {
    StoredPieces pieces = StoredPieces.among(remains.keys(), loop, vault, old.folder);
    var keys = new TreeSet<>(remains.keys());
    keys.removeIf(key -> pieces.isLost(key) || key.equals(Sequences.KEY));
    keys.addAll(loop.call(() -> SealedStream.read(vault, folder, stream)).orElseThrow().blocks());
    for (String index : List.of(Authors.PARTS, CutIndex.KEYS)) {
      keys.addAll(loop.call(() -> vault.keys(old.folder, origin.generation().prefix() + index)));
    }
    loop.call(() -> vault.keys(folder, "")).forEach(keys::remove);
    Salvage.copy(loop, vault, old.folder, folder, keys.stream());
  }

  private void report(String phase) {
    loop.env().execute(() -> progress.update(phase, 0, 0, ""));
  }
}
