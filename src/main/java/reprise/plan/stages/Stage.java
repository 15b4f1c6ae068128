package reprise.plan.stages;

/** The kinds of planning task, in order. Each needs all tasks of the stages before it. */
public enum Stage {
  ORDER("ordering"),
  SCAN("scanning chunks"),
  OBJECTS("merging seams by object"),
  SESSIONS("merging seams by session"),
  LAYOUT("writing lanes");

  /** Of the intermediates. It is in their keys, so a build never carries on from other ones. */
  private static final int WORK_VERSION = 2;

  public final String activity;

  Stage(String activity) {
    this.activity = activity;
  }

  public int tasks(Job job) {
    return this == OBJECTS || this == SESSIONS ? job.parts() : job.chunks().count();
  }

  /** The key of what this stage's task {@code from} leaves for a later stage's task {@code to}. */
  public String key(int from, Stage reader, int to) {
    return resultKey(from) + "/" + reader.ordinal() + "." + to;
  }

  public String resultKey(int task) {
    return WORK_VERSION + "/" + ordinal() + "." + task;
  }
}
