package reprise.report;

import java.util.ArrayList;
import java.util.List;
import reprise.plan.read.Trace;

/**
 * A path laid out for drawing: a row for each request and a column for each session. The middle of
 * a long path is left out.
 */
public record PathDrawing(List<Stop> stops, int columns) {
  public static final int ROW_HEIGHT = 26;
  private static final int COLUMN_WIDTH = 24;
  private static final int KEPT_AT_EACH_END = 3;

  /** A request at its place, or a stand-in for {@code skipped} of them. */
  public record Stop(long id, int skipped, String caption, int x, int y) {}

  public static PathDrawing of(Mismatch mismatch) {
    List<Trace.Hop> hops = mismatch.hops();
    int skipped = hops.size() > 2 * KEPT_AT_EACH_END + 1 ? hops.size() - 2 * KEPT_AT_EACH_END : 0;
    var sessions = new ArrayList<Long>();
    var stops = new ArrayList<Stop>();
    int next = 0;
    while (next < hops.size()) {
      Trace.Hop hop = hops.get(next);
      if (!sessions.contains(hop.session())) {
        sessions.add(hop.session());
      }
      int x = sessions.indexOf(hop.session()) * COLUMN_WIDTH + COLUMN_WIDTH / 2;
      int y = stops.size() * ROW_HEIGHT + ROW_HEIGHT / 2;
      int folded = next == KEPT_AT_EACH_END ? skipped : 0;
      String caption = folded > 0 ? Words.count(folded) + " more steps" : caption(hop, 90);
      stops.add(new Stop(hop.id(), folded, caption, x, y));
      next += Math.max(1, folded);
    }
    return new PathDrawing(stops, sessions.size());
  }

  static String caption(Trace.Hop hop, int length) {
    if (hop.session() == Trace.Hop.SNAPSHOT) {
      return "the snapshot of a slow read";
    }
    return hop.session() < 0
        ? "a join of several predecessors"
        : "session " + hop.session() + ": " + Words.label(hop.statement(), length);
  }

  /** Where the captions start. */
  public int textX() {
    return columns * COLUMN_WIDTH + COLUMN_WIDTH / 2;
  }
}
