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
