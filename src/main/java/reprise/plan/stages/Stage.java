package reprise.plan.stages;

/** The kinds of planning task, in order. Each needs all tasks of the stages before it. */
public enum Stage {
  ORDER("ordering"),
  SCAN("scanning chunks"),
  OBJECTS("merging seams by object"),
  SESSIONS("merging seams by session"),
  LAYOUT("writing lanes");

  public final String activity;

  Stage(String activity) {
    this.activity = activity;
  }

  public int tasks(Job job) {
    return this == OBJECTS || this == SESSIONS ? job.parts() : job.chunks().count();
  }
}
