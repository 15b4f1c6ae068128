package reprise.model;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Digests a result of any size as it streams past, and keeps its first rows. */
public final class OutcomeBuilder {
  public static final int SAMPLE_BYTES = 2048;

  private static final byte[] NO_SAMPLE = {};

  private final ByteWriter sample = new ByteWriter(0);
  private boolean sampleFull;
  private long rowSum;
  private long order;

  /**
   * Adds a row, as the body of a DataRow message: a column count, then lengths and values. Returns
   * its hash.
   */
  public long row(byte[] body, int offset, int length) {
    long hash = Hashes.of(body, offset, length);
    rowSum += hash;
    sampleFull |= sample.size() + length > SAMPLE_BYTES;
    if (!sampleFull) {
      sample.raw(body, offset, length);
    }
    return hash;
  }

  /** Adds a row that is too large for the sample, by its hash. */
  public void largeRow(long hash) {
    rowSum += hash;
    sampleFull = true;
  }

  /** Adds a hash of the next row's ORDER BY values. Rows that tie may then come in any order. */
  public void sortKey(long hash) {
    order = Hashes.of(order, hash);
  }

  public Outcome succeeded(long rowCount, long micros) {
    return new Outcome("", rowCount, rowSum + order, sample.toArray(), micros);
  }

  /** Without the sample, which nobody looks at, if the result is the {@code expected} one. */
  public Outcome succeeded(long rowCount, long micros, Outcome expected) {
    var bare = new Outcome("", rowCount, rowSum + order, NO_SAMPLE, micros);
    return bare.sameResultAs(expected) ? bare : succeeded(rowCount, micros);
  }

  public static Outcome failed(String sqlState, String message, long micros) {
    String kept = message.substring(0, Math.min(message.length(), SAMPLE_BYTES));
    return new Outcome(sqlState, 0, 0, kept.getBytes(UTF_8), micros);
  }
}
