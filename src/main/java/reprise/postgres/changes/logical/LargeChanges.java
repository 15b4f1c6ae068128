package reprise.postgres.changes.logical;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import reprise.model.SerializableFunction;

/**
 * The changes of a transaction that are too many to hold in memory. It reads one part's at a time,
 * so go through them in order.
 */
public final class LargeChanges extends AbstractList<RowChange> implements RandomAccess {
  private record Piece(int from, List<RowChange> changes) {}

  private final IntList ends;
  private final SerializableFunction<Integer, List<RowChange>> pieces;
  private volatile Piece last = new Piece(0, List.of());

  /** {@code ends} has, for each piece, how many changes it and those before it have. */
  LargeChanges(IntList ends, SerializableFunction<Integer, List<RowChange>> pieces) {
    this.ends = ends;
    this.pieces = pieces;
  }

  @Override
  public RowChange get(int index) {
    Piece piece = last;
    if (index < piece.from || index >= piece.from + piece.changes.size()) {
      int number = -1 - Collections.binarySearch(ends, index, (end, it) -> end <= it ? -1 : 1);
      piece = new Piece(number == 0 ? 0 : ends.getInt(number - 1), pieces.apply(number));
      last = piece;
    }
    return piece.changes.get(index - piece.from);
  }

  @Override
  public int size() {
    return ends.getInt(ends.size() - 1);
  }
}
