package reprise.run;

import java.util.List;

/** A server's plan for one request, in the order of EXPLAIN's lines. */
public record QueryPlan(List<Node> nodes) {
  /**
   * One operation.
   *
   * @param title what it does, and on what. It holds no values.
   * @param estimate its cost and rows
   * @param details its conditions and keys, which may hold values
   */
  public record Node(int depth, String title, String estimate, List<String> details) {}

  /** Whether both do the same operations, whatever their values and estimates. */
  public boolean isLike(QueryPlan other) {
    return outline().equals(other.outline());
  }

  private List<String> outline() {
    return nodes.stream().map(it -> it.depth + it.title).toList();
  }
}
