package reprise.run;

/**
 * How replayed requests were judged. {@code requests = matched + mismatches + undecidable +
 * interrupted}.
 *
 * @param readsCompared reads that matched or mismatched
 * @param interrupted failures from outside the data, whose effect alone is repeated
 */
public record Counts(
    long requests,
    long reads,
    long readsCompared,
    long matched,
    long mismatches,
    long undecidable,
    long interrupted) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0, 0);

  /** With more mismatches, which are taken from the matches as far as there are any. */
  Counts withMismatches(long all) {
    long moved = Math.min(matched, all - mismatches);
    long added = all - mismatches - moved;
    return new Counts(
        requests + added, reads, readsCompared, matched - moved, all, undecidable, interrupted);
  }

  public Counts plus(Counts other) {
    return new Counts(
        requests + other.requests,
        reads + other.reads,
        readsCompared + other.readsCompared,
        matched + other.matched,
        mismatches + other.mismatches,
        undecidable + other.undecidable,
        interrupted + other.interrupted);
  }
}
