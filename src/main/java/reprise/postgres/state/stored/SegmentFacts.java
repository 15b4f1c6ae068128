package reprise.postgres.state.stored;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.Needs;

/**
 * What a replay must know before it runs a segment that was published while the capture recorded.
 * They are totals, from the capture's start to at least the segment's last request, so a replay
 * needs only the newest. The stop saves those of the whole, as {@link Segment} reads them.
 *
 * @param snapshot that of the segment's seam
 * @param rows null without row changes
 * @param routines those that production has at the seam, and had not at the start
 */
public record SegmentFacts(
    Snapshot snapshot, Needs needs, @Nullable RowUse rows, List<Catalog.Routine> routines) {
  public static final String KEYS = "postgres/segments/";
  private static final Codec<SegmentFacts> CODEC = Codec.json(SegmentFacts.class);

  /** Comes before the segment is published. It may be repeated. */
  public void save(CaptureStart capture, Generation order, long segment) {
    String key = KEYS + "%04d-%08d".formatted(order.number(), segment);
    capture.loop.put(capture.vault, capture.folder, key, CODEC.encode(this));
  }

  /** Empty if no segment has been published. */
  public static Optional<SegmentFacts> newest(CaptureStart capture) {
    List<String> keys = capture.loop.call(() -> capture.vault.keys(capture.folder, KEYS));
    return keys.stream()
        .max(String::compareTo)
        .map(key -> CODEC.decode(capture.loop.require(capture.vault, capture.folder, key)));
  }
}
