package reprise.plan.stages;

/** The kinds of planning task, in order. Each needs tasks of the stages before it. */
public enum Stage {
  ORDER("ordering"),
  SCAN("scanning chunks"),
  OBJECTS("merging seams by object"),
  SESSIONS("merging seams by session"),
  LAYOUT("writing lanes"),

  /**
   * The layout, kept on its planner. It runs before {@link #LAYOUT} if a replay is waiting, and
   * that then only copies it to the vault.
   */
  DRAFT("laying out lanes"),

  /** All the stages at once, for one chunk of a plan by segment. */
  SEGMENT("planning segments");

  public final String activity;

  Stage(String activity) {
    this.activity = activity;
  }

  public int tasks(StageJob job) {
    return isByChunk() ? job.chunks().count() : job.parts();
  }

  public boolean isByChunk() {
    return this != OBJECTS && this != SESSIONS;
  }
}
