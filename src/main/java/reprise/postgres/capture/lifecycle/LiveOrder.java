package reprise.postgres.capture.lifecycle;

import java.util.Set;
import reprise.capture.BlockInfo;
import reprise.capture.PublishedSegment;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.chain.SealedTexts;
import reprise.postgres.capture.chain.SiftedWal;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;

/** How far one generation has come in a chain. It is all that a checkpoint holds. */
final class LiveOrder implements AutoCloseable {
  /** The gateways have kept all the chain's passwords out. */
  static final KnownPasswords NO_PASSWORDS = new KnownPasswords(Set.of());

  final DraftOrder draft;

  /** How many it has taken. */
  int manifests;

  /** The size of what it has published. */
  long stored;

  private final Generation generation;
  private final SealedTexts texts;
  private final SiftedWal wal;

  /** {@code pulse} is as for a {@link DraftOrder}. */
  LiveOrder(CaptureStart start, Generation generation, Runnable pulse) {
    this.generation = generation;
    draft = new DraftOrder(start, generation, NO_PASSWORDS, pulse);
    texts = new SealedTexts(start);
    wal = new SiftedWal(start, generation);
  }

  /** Returns the server's clock up to which the order is then published. */
  long publish(SegmentManifest manifest) {
    PublishedSegment segment = draft.publish(manifest);
    stored += segment.blocks().stream().mapToLong(BlockInfo::bytes).sum();
    return segment.until().toEpochMilli() * 1000;
  }

  /** Follows a segment, as {@link SiftedWal#add}. */
  void sift(SegmentManifest manifest, long until) {
    wal.add(manifest, until, draft.recordedXids());
  }

  /** Follows each manifest but the last, also one that has no segment of its own. */
  void pass(SegmentManifest manifest) {
    texts.add(manifest);
    manifests++;
  }

  Checkpoints.Needs needs() {
    return new Checkpoints.Needs(generation.number(), manifests, draft.firstBlocks());
  }

  @Override
  public void close() {
    draft.close();
  }
}
