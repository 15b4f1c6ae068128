package reprise.postgres.capture.chain;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.SealedStream;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Cluster;
import reprise.runtime.Futures;
import reprise.vault.RawStretches;
import reprise.vault.Room;

/**
 * Deletes the raw blocks that no checkpoint needs, once the recorders need the room. From then on
 * the capture cannot be ordered anew, so that is put off for as long as it safely can be. See
 * journal/freeing-raw-streams.md.
 */
final class RawFreeing {
  private static final Logger LOG = LoggerFactory.getLogger(RawFreeing.class);
  private static final int ROUNDS_FOR_A_LOOK = 3;

  /** It begins when a recorder's free space is under this many times the raw streams. */
  private static final int ROOM_FOR_RAW = 2;

  private static final int AT_ONCE = 8;

  private final CaptureStart start;
  private final OffLoop loop;
  private final Cluster cluster;
  private final String raw;
  private final boolean always;

  RawFreeing(CaptureStart start, Cluster cluster, boolean always) {
    this.start = start;
    this.cluster = cluster;
    this.always = always;
    loop = start.loop;
    raw = GatewayControl.rawFolder(start.folder);
  }

  /** Follows a round that has sealed this manifest. A failure only leaves the blocks for later. */
  void after(SegmentManifest manifest) {
    try {
      if (manifest.number() % ROUNDS_FOR_A_LOOK == 0 && !manifest.last()) {
        free(manifest);
      }
    } catch (Failure failure) {
      LOG.info("no raw blocks are freed for now: {}", Failure.describe(failure));
    }
  }

  private void free(SegmentManifest manifest) {
    // A salvage ends at a seam behind its checkpoint, so one alone is not enough.
    List<Checkpoints.Head> heads = new Checkpoints(start).heads();
    if (heads.size() < 2 || !areInTurn(heads.get(1), heads.get(0))) {
      return;
    }
    Checkpoints.Needs needs = heads.get(1).needs();
    var unneeded = new ArrayList<String>();
    for (SegmentManifest.Stretch it : manifest.streams()) {
      // The stop reads the last block of a stream that has ended, for its clock.
      int last = Math.min(needs.firstBlocks().getOrDefault(it.stream(), 0), it.total() - 1);
      unneeded.addAll(loop.call(() -> RawStretches.upTo(start.vault, raw, it.stream(), last)));
    }
    if (unneeded.isEmpty()) {
      return;
    }
    var generations = new Generations(new ManifestChain(loop, start.vault, start.folder));
    if (!generations.isFinal(new Generation(needs.generation()))) {
      if (!(always || isRoomShort(manifest)) || !generations.makeFinal(needs.generation())) {
        return;
      }
      LOG.warn("the raw streams of {} are freed from now on, as they are ordered", start.name());
    }
    loop.call(() -> Futures.forEach(unneeded, AT_ONCE, start.vault::delete));
  }

  private static boolean areInTurn(Checkpoints.Head older, Checkpoints.Head newer) {
    return older.build() == newer.build()
        && older.needs().generation() == newer.needs().generation()
        && older.needs().manifests() < newer.needs().manifests();
  }

  private boolean isRoomShort(SegmentManifest manifest) {
    long bytes =
        manifest.streams().stream()
            .mapToLong(
                it -> loop.call(() -> SealedStream.bytesSoFar(start.vault, raw, it.stream())))
            .sum();
    return loop.call(() -> Room.tightest(loop.env(), cluster))
        .filter(it -> it.freeBytes() < ROOM_FOR_RAW * bytes)
        .isPresent();
  }
}
