package reprise.run;

/** One thing that a run has shown. {@link Judgement#of} turns them into its verdict. */
public record Ground(Kind kind, String words) {
  /** What it does to a verdict. An earlier kind outweighs the later ones. */
  public enum Kind {
    /** Not even a difference means anything, as when someone else wrote to the test database. */
    SPOILS,
    /** A difference that nothing else explains. */
    REGRESSION,
    /** Differences that may have another cause. */
    DOUBTED,
    /** Something was not tested, or cannot be compared, and no list can accept it. */
    UNTESTED,
    /** Undecidable requests or untested parts that the user has not accepted. */
    UNACCEPTED,
    /** Sentences to read any verdict with. */
    NOTE;

    public Ground as(String words) {
      return new Ground(this, words);
    }
  }
}
