package reprise.capture.block;

import java.util.List;
import reprise.model.OrderKey;
import reprise.model.Request;

/**
 * An encoded block of at least one request.
 *
 * @param sampleBytes the part of {@code bytes} that is result samples
 */
public record Block(int count, OrderKey lowest, OrderKey highest, byte[] bytes, int sampleBytes) {
  static final int VERSION = 3;

  /** That of a block in which no statement has an origin, which is all that version 3 adds. */
  static final int SECOND_VERSION = 2;

  /** That of one with no snapshot node either, which is all that version 2 adds. */
  static final int FIRST_VERSION = 1;

  /** A block's parts, in their stored order. Each is compressed on its own. */
  enum Section {
    KEYS,
    SESSIONS,
    TABLES,
    STAMPS,
    READS,
    STATEMENTS,
    STARTS,
    BODIES,
    DIGESTS,
    SAMPLES
  }

  /** The requests of an encoded block, in the order in which they were added. */
  public static List<Request> decode(byte[] bytes) {
    return new BlockReader(bytes).requests();
  }
}
