package reprise.postgres.state.stored;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.state.describe.Needs;

/** What ordering has learnt of a whole capture. Until the stop there are {@link SegmentFacts}. */
public final class Segment {
  private final CaptureStart start;
  private final Lazy<Needs> needs;
  private final Lazy<Optional<RowUse>> rowUse;

  /** Null unless the capture still records. */
  private final @Nullable RowLog rowsSoFar;

  /** All segments so far. */
  Segment(CaptureStart start, SegmentFacts facts, RowLog rows) {
    this.start = start;
    needs = new Lazy<>(facts::needs);
    rowUse = new Lazy<>(() -> Optional.ofNullable(facts.rows()));
    rowsSoFar = rows;
  }

  Segment(CaptureStart start) {
    this.start = start;
    rowsSoFar = null;
    needs =
        new Lazy<>(
            () -> Needs.CODEC.decode(start.loop.require(start.vault, start.folder, Needs.KEY)));
    rowUse = new Lazy<>(() -> start.loop.call(() -> RowUse.read(start.vault, start.folder)));
  }

  public Needs needs() {
    return needs.get();
  }

  /** Empty if it has no row changes. */
  public Optional<RowUse> rowUse() {
    return rowUse.get();
  }

  /** Empty unless its row changes are whole. */
  public Optional<RowLog> rowLog() {
    return Optional.ofNullable(rowsSoFar)
        .or(() -> RowLog.open(start.loop, start.vault, start.folder));
  }

  /** Empty too if it never had any. */
  public Optional<String> whyRowsAreLost() {
    return RowLog.whyLost(start.loop, start.vault, start.folder);
  }

  /** Empty while the capture records. */
  public Optional<Authors> authors() {
    return rowsSoFar == null ? Optional.of(generation().authors(start)) : Optional.empty();
  }

  public Generation generation() {
    return Generation.lastOf(start);
  }
}
