package reprise.postgres.changes.logical;

import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.postgres.raw.Snapshot;

/** Reads a capture's row changes once and in the log's order, while they grow. For one thread. */
public final class RowCursor {
  private final Snapshot first;
  private final ChangeParser parser = new ChangeParser();
  private int next;
  private String lastKey = "";

  public RowCursor(Snapshot first) {
    this.first = first;
  }

  public void writeTo(ByteWriter out) {
    out.varint(next).string(lastKey);
  }

  /** Moves it to where another was. */
  public void readFrom(ByteReader in) {
    next = (int) in.varint();
    lastKey = in.string();
  }

  /**
   * Visits the next part's changes, or returns false if it cannot yet. It fails if the log does not
   * continue what was read, as when another gateway has read that stretch again.
   *
   * @param seen no later than the capture's last snapshot
   * @param isLast whether it is that one
   */
  public boolean advance(RowLog log, Snapshot seen, boolean isLast, Consumer<RowChange> visitor) {
    boolean follows = next == 0 || (next <= log.parts() && log.keyOf(next - 1).equals(lastKey));
    if (!follows && (isLast || next <= log.parts())) {
      throw Failure.failed("another gateway has read some of the row changes again");
    }
    if (next >= log.parts()) {
      return false;
    }
    byte[] blob = log.blob(next);
    if (!isLast
        && !Part.xids(new ByteReader(blob)).intStream().allMatch(it -> seen.sees(seen.widen(it)))) {
      return false;
    }
    Part.forEachChange(
        blob,
        (low, position, line) -> {
          long xid = seen.widen(low);
          if (seen.sees(xid) && !first.sees(xid)) {
            visitor.accept(parser.parse(position, line));
          }
        });
    lastKey = log.keyOf(next++);
    return true;
  }
}
