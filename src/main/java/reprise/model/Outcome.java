package reprise.model;

/**
 * What a request returned, in production or in a replay. {@link OutcomeBuilder} makes one.
 *
 * @param sqlState the error's code, or empty on success
 * @param rowCount rows returned, or affected by a statement that returns none
 * @param digest of the returned rows as a multiset, and of their order as far as it is defined. An
 *     error has one only if its wording is compared.
 * @param sample for people only: an error's message, or the first rows, each as the body of a
 *     DataRow message. Plans leave it out.
 * @param micros how long the database took, timed in the gateway
 */
public record Outcome(String sqlState, long rowCount, long digest, byte[] sample, long micros) {
  private static final String UNDECIDED = "?";

  /** In the place of an error's code, which has five characters. */
  private static final String MENDED = "mended";

  /** What a slice answers for a request that another slice judges. */
  public static final Outcome ELSEWHERE = new Outcome("-", 0, 0, new byte[0], 0);

  /** What a run answers for a read that it was told to leave out. */
  public static final Outcome EXCLUDED = new Outcome("x", 0, 0, new byte[0], 0);

  public static Outcome readFrom(ByteReader in) {
    return new Outcome(in.string(), in.varint(), in.int64(), in.bytes(), in.varint());
  }

  public void writeTo(ByteWriter out) {
    out.string(sqlState).varint(rowCount).int64(digest).bytes(sample).varint(micros);
  }

  public Outcome withDigest(long other) {
    return new Outcome(sqlState, rowCount, other, sample, micros);
  }

  public boolean failed() {
    return !sqlState.isEmpty();
  }

  /**
   * Whether the statement itself is at fault: a syntax error, an unknown name or a missing right.
   */
  public boolean isRefusal() {
    return sqlState.startsWith("42");
  }

  /** What a replay answers if it cannot tell whether a difference from production matters. */
  public Outcome undecided() {
    return new Outcome(UNDECIDED + answered().sqlState, rowCount, digest, sample, micros);
  }

  /** What the database answered, without the mark that {@link #undecided} adds. */
  public Outcome answered() {
    return isUndecided()
        ? new Outcome(sqlState.substring(UNDECIDED.length()), rowCount, digest, sample, micros)
        : this;
  }

  public boolean isUndecided() {
    return sqlState.startsWith(UNDECIDED);
  }

  /**
   * This success, where its writes differed from production's and were replaced. The sample then
   * begins with {@code how}, as a string.
   */
  public Outcome mended(String how) {
    byte[] both = new ByteWriter(0).string(how).raw(sample, 0, sample.length).toArray();
    return new Outcome(MENDED, rowCount, digest, both, micros);
  }

  public boolean isMended() {
    return sqlState.equals(MENDED);
  }

  public boolean isElsewhere() {
    return sqlState.equals(ELSEWHERE.sqlState);
  }

  public boolean isExcluded() {
    return sqlState.equals(EXCLUDED.sqlState);
  }

  public boolean sameResultAs(Outcome other) {
    return digest == other.digest && rowCount == other.rowCount && sqlState.equals(other.sqlState);
  }
}
