package reprise.postgres.result;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;

/**
 * Looks for production's rows in a result, by the columns that are in no doubt. The capture has the
 * values of the first rows only, so only those are looked for. {@link ColumnSums} cover the rest.
 */
public final class SteadyColumns implements Pipe.Listener {
  /** Doubts a column that no result has. */
  public static final List<Integer> ALL_STEADY = List.of((int) Short.MAX_VALUE);

  private final List<Integer> doubted;

  /** How often each hash of a row has yet to come. */
  private final Int2IntOpenHashMap missing = new Int2IntOpenHashMap();

  /** {@code hashes} are as {@link #hashes} gives them. */
  public SteadyColumns(List<Integer> doubted, byte[] hashes) {
    this.doubted = doubted;
    for (var in = ByteBuffer.wrap(hashes); in.hasRemaining(); ) {
      missing.addTo(in.getInt(), 1);
    }
  }

  /** Four bytes for each row of an outcome's sample. */
  public static byte[] hashes(List<Integer> doubted, byte[] sample) {
    var out = new ByteWriter(16);
    for (var rows = new ByteReader(sample); rows.hasMore(); ) {
      out.int32(hashOfNext(rows, doubted));
    }
    return out.toArray();
  }

  @Override
  public void reply(Frame frame) {
    if (frame.type() == 'D' && !missing.isEmpty()) {
      missing.computeIfPresent(
          hashOfNext(frame.body(), doubted), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  public boolean lackOneOfProductions() {
    return !missing.isEmpty();
  }

  /** That of the next row, without the doubted columns. */
  public static int hashOfNext(ByteReader rows, List<Integer> doubted) {
    long hash = 0;
    for (int column = 0, count = rows.int16(); column < count; column++) {
      int length = rows.int32();
      int start = rows.skip(Math.max(length, 0));
      if (!doubted.contains(column)) {
        // As a sample has it.
        byte[] cell =
            PasswordHashes.masked(
                Arrays.copyOfRange(rows.array(), start, start + Math.max(length, 0)));
        hash = Hashes.of(hash, length < 0 ? -1 : Hashes.of(cell, 0, length));
      }
    }
    return (int) hash;
  }
}
