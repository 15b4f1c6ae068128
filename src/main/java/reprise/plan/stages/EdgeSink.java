package reprise.plan.stages;

import reprise.plan.format.Step;

/** Takes edges between nodes, each named by its session and position as in {@link Step}. */
interface EdgeSink {
  void edge(long toSession, long to, long fromSession, long from);
}
