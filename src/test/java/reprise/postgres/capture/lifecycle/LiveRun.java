package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import reprise.capture.PublishedSegment;
import reprise.capture.Segments;
import reprise.model.Done;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Futures;
import reprise.vault.ForwardingVault;
import reprise.vault.MemoryVault;
import reprise.vault.Vault;

/** Orders a saved chain as planners do, with recorders that are a round trip away. */
public final class LiveRun {
  /** {@code took} counts from the step before, or from the planner's start. */
  public record Step(int manifest, Duration took) {}

  public final List<Step> steps = new ArrayList<>();
  public final LongAdder bytesRead = new LongAdder();

  private final OffLoop loop;
  private final CaptureStart start;
  private final List<SegmentManifest> chain;
  private final MemoryVault stored;
  private boolean savesEachSegment;

  LiveRun(CaptureStart near, List<SegmentManifest> chain, Duration roundTrip) {
    this.chain = chain;
    loop = near.loop;
    stored = (MemoryVault) near.vault;
    start = new CaptureStart(loop, new Distant(near.vault, roundTrip), near.folder, near.opening);
    manifests().begin(new ManifestChain.Terms(start.opening, 0, chain.getFirst().mends(), false));
  }

  public int size() {
    return chain.size();
  }

  /** One planner's life, which ends when it asks for that manifest, or with the chain. */
  public void orderUpTo(int manifest) {
    var host =
        new ChainOrder.Host() {
          long began = System.nanoTime();

          @Override
          public SegmentManifest manifest(int number, long stored) {
            if (number == manifest) {
              throw new CancellationException();
            }
            return chain.get(number);
          }

          @Override
          public void reached(SegmentManifest manifest, long until) {
            steps.add(new Step(manifest.number(), Duration.ofNanos(System.nanoTime() - began)));
            began = System.nanoTime();
          }

          @Override
          public void beat() {}

          @Override
          public boolean alwaysReloads() {
            return savesEachSegment;
          }
        };
    try {
      new ChainOrder(start, host).run(new Generations(manifests()).standing());
    } catch (CancellationException lost) {
      // The next call takes over.
    }
  }

  public List<PublishedSegment> published() {
    return loop.call(() -> new Segments(loop.env(), start.vault, start.folder).list(0, 0));
  }

  /** The name of the finished order's stream, which is a hash of all its blocks. */
  public String stream() {
    return new SavedOrder(start, Generation.FIRST, chain.getLast().seam())
        .find().orElseThrow().stream();
  }

  LiveRun savingEachSegment() {
    savesEachSegment = true;
    return this;
  }

  Checkpoints checkpoints() {
    return new Checkpoints(start);
  }

  void damage(String folder, String key) {
    stored.damage(folder, key);
  }

  /** Returns how many those are. */
  int damageBlocksBefore(Checkpoints.Needs needs) {
    needs
        .firstBlocks()
        .forEach(
            (stream, first) ->
                chain.stream()
                    .flatMap(it -> it.streams().stream())
                    .filter(it -> it.stream().equals(stream))
                    .flatMap(it -> it.blocks().stream())
                    .limit(first)
                    .forEach(key -> damage(GatewayControl.rawFolder(start.folder), key)));
    return needs.firstBlocks().values().stream().mapToInt(it -> it).sum();
  }

  private ManifestChain manifests() {
    return new ManifestChain(loop, start.vault, start.folder);
  }

  private final class Distant extends ForwardingVault {
    private final Duration roundTrip;

    Distant(Vault near, Duration roundTrip) {
      super(near);
      this.roundTrip = roundTrip;
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String folder, String key, int skip, int most) {
      CompletableFuture<Optional<byte[]>> found = behind.get(folder, key, skip, most);
      found.thenAccept(it -> it.ifPresent(bytes -> bytesRead.add(bytes.length)));
      return late(found);
    }

    @Override
    public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
      return late(behind.put(folder, key, bytes));
    }

    @Override
    public CompletableFuture<List<String>> keys(String folder, String prefix) {
      return late(behind.keys(folder, prefix));
    }

    @Override
    public CompletableFuture<List<String>> folders(String prefix) {
      return late(behind.folders(prefix));
    }

    @Override
    public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
      return late(behind.verify(folder, keys));
    }

    private <T> CompletableFuture<T> late(CompletableFuture<T> answer) {
      return Futures.sleep(loop.env(), roundTrip).thenCompose(_ -> answer);
    }
  }
}
