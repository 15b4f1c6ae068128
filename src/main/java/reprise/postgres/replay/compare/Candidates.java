package reprise.postgres.replay.compare;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import reprise.model.Hashes;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;
import reprise.postgres.result.RowOrder;

/**
 * Hears the rows that a LIMIT may choose from on the test server. If one of production's is not
 * among them, no choice explains the difference.
 */
final class Candidates implements Pipe.Listener {
  /** So many are looked at. */
  static final int MOST = 10_000;

  /** A statement that had more than those so often is not asked about again. */
  static final int MOST_OVERFLOWS = 16;

  /** How often each hash of a row has yet to come. */
  private final Int2IntOpenHashMap missing = new Int2IntOpenHashMap();

  private int heard;
  private boolean complete;

  /** {@code chosen} lists production's rows as a {@link RowOrder} does. */
  Candidates(byte[] chosen, long rows) {
    IntBuffer hashes = ByteBuffer.wrap(chosen).asIntBuffer();
    for (int i = 0; i < Math.min(rows, RowOrder.MAX_LISTED); i++) {
      missing.addTo(hashes.get(i), 1);
    }
  }

  @Override
  public void reply(Frame frame) {
    if (frame.type() == 'D') {
      heard++;
      int hash = (int) Hashes.of(frame.bytes(), frame.bodyOffset(), frame.bodyLength());
      missing.computeIfPresent(hash, (_, count) -> count == 1 ? null : count - 1);
    }
    complete |= frame.type() == 'C';
  }

  boolean overflowed() {
    return heard == MOST;
  }

  boolean lackOneOfProductions() {
    return complete && !overflowed() && !missing.isEmpty();
  }
}
