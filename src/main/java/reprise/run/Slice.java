package reprise.run;

import java.util.List;

/**
 * A stretch of a capture: the transactions whose first requests have IDs from {@code from} to
 * {@code until}. Some of them end after it.
 */
public record Slice(long from, long until) {
  public Slice {
    if (from < 1 || until < from) {
      throw new IllegalArgumentException("a slice from " + from + " until " + until);
    }
  }

  /** The positions of the cuts before and after it. */
  public List<Long> cuts() {
    return List.of(from, until + 1);
  }

  public long length() {
    return until - from + 1;
  }
}
