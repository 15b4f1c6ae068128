package reprise.plan;

/** Takes edges between nodes, each named by its session and position as in {@link Step}. */
interface EdgeSink {
  void edge(long toSession, long to, long fromSession, long from);
}
