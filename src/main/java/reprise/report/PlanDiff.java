package reprise.report;

import java.util.ArrayList;
import java.util.List;
import reprise.run.QueryPlan;

/** Two plans side by side, with the lines that they share on one row. */
public final class PlanDiff {
  /** A side is empty where it has no such line. Each is {@link Words#visible}. */
  public record Row(String a, String b, boolean differs) {}

  /** {@code key} leaves out what may differ in the same plan: depth, values and estimates. */
  record Line(String text, String key) {}

  private static final Decoder NO_VALUES = new Decoder(false);

  private PlanDiff() {}

  static List<Line> lines(QueryPlan plan, Decoder decoder) {
    var lines = new ArrayList<Line>();
    for (QueryPlan.Node node : plan.nodes()) {
      String indent = "  ".repeat(node.depth());
      // An estimate tells how common a value is.
      String estimate =
          decoder.values() && !node.estimate().isEmpty() ? "  (" + node.estimate() + ")" : "";
      lines.add(new Line(Words.visible(indent + node.title() + estimate), node.title()));
      for (String detail : node.details()) {
        lines.add(
            new Line(
                Words.visible(indent + "    " + decoder.label(detail)), NO_VALUES.label(detail)));
      }
    }
    return lines;
  }

  static List<Row> rows(List<Line> a, List<Line> b) {
    int[][] shared = new int[a.size() + 1][b.size() + 1];
    for (int i = a.size() - 1; i >= 0; i--) {
      for (int j = b.size() - 1; j >= 0; j--) {
        shared[i][j] =
            a.get(i).key.equals(b.get(j).key)
                ? shared[i + 1][j + 1] + 1
                : Math.max(shared[i + 1][j], shared[i][j + 1]);
      }
    }
    var rows = new ArrayList<Row>();
    for (int i = 0, j = 0; i < a.size() || j < b.size(); ) {
      boolean both = i < a.size() && j < b.size();
      boolean same = both && a.get(i).key.equals(b.get(j).key);
      if (same || (both && shared[i][j] == shared[i + 1][j + 1])) {
        rows.add(new Row(a.get(i++).text, b.get(j++).text, !same));
      } else if (i < a.size() && shared[i][j] == shared[i + 1][j]) {
        rows.add(new Row(a.get(i++).text, "", true));
      } else {
        rows.add(new Row("", b.get(j++).text, true));
      }
    }
    return rows;
  }
}
