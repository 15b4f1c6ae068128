package reprise.run;

import java.util.Objects;

/**
 * How replayed requests were judged. {@code requests = matched + mismatches + undecidable +
 * interrupted + excluded}.
 *
 * @param readsCompared reads that matched or mismatched
 * @param interrupted failures from outside the data, whose effect alone is repeated
 * @param excluded reads that an {@link Exclusion} has left out
 */
public record Counts(
    long requests,
    long reads,
    long readsCompared,
    long matched,
    long mismatches,
    long undecidable,
    long interrupted,
    Long excluded) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0, 0);

  /** A run before version 12 lacks the last. */
  public Counts {
    excluded = Objects.requireNonNullElse(excluded, 0L);
  }

  public Counts(
      long requests,
      long reads,
      long readsCompared,
      long matched,
      long mismatches,
      long undecidable,
      long interrupted) {
    this(requests, reads, readsCompared, matched, mismatches, undecidable, interrupted, 0L);
  }

  /** With more mismatches, which are taken from the matches as far as there are any. */
  Counts withMismatches(long all) {
    long moved = Math.min(matched, all - mismatches);
    long added = all - mismatches - moved;
    return new Counts(
        requests + added,
        reads,
        readsCompared,
        matched - moved,
        all,
        undecidable,
        interrupted,
        excluded);
  }

  public Counts plus(Counts other) {
    return new Counts(
        requests + other.requests,
        reads + other.reads,
        readsCompared + other.readsCompared,
        matched + other.matched,
        mismatches + other.mismatches,
        undecidable + other.undecidable,
        interrupted + other.interrupted,
        excluded + other.excluded);
  }
}
