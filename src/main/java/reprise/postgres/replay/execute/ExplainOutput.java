package reprise.postgres.replay.execute;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.run.QueryPlan;
import tools.jackson.databind.JsonNode;

/**
 * Reads what {@code EXPLAIN (FORMAT JSON)} prints. Only that format keeps names and values apart.
 */
final class ExplainOutput {
  private static final int MOST_NODES = 300;
  private static final int LONGEST_DETAIL = 1000;
  private static final List<String> DETAILS =
      List.of(" Cond", "Filter", " Key", "Order By", "Workers Planned");

  private ExplainOutput() {}

  /** Empty for a statement that has no plan. */
  static Optional<QueryPlan> plan(JsonNode output, boolean generic) {
    var nodes = new ArrayList<QueryPlan.Node>();
    for (JsonNode query : output) {
      if (query.has("Plan")) {
        add(query.path("Plan"), 0, nodes);
      }
      if (query.has("JIT")) {
        nodes.add(new QueryPlan.Node(0, "JIT compiles it", "", List.of()));
      }
    }
    if (generic && !nodes.isEmpty()) {
      nodes.add(new QueryPlan.Node(0, "A generic plan, for any parameters", "", List.of()));
    }
    return Optional.of(new QueryPlan(nodes)).filter(_ -> !nodes.isEmpty());
  }

  /** Needs VERBOSE. It is 0 if the server computes none. */
  static long queryId(JsonNode output) {
    return output.path(0).path("Query Identifier").asLong(0);
  }

  private static void add(JsonNode node, int depth, List<QueryPlan.Node> nodes) {
    if (nodes.size() == MOST_NODES) {
      nodes.add(new QueryPlan.Node(depth, "…", "", List.of()));
    }
    if (nodes.size() > MOST_NODES) {
      return;
    }
    List<String> details =
        node.properties().stream()
            .filter(it -> DETAILS.stream().anyMatch(it.getKey()::endsWith))
            .map(it -> it.getKey() + ": " + text(it.getValue()))
            .map(it -> it.length() > LONGEST_DETAIL ? it.substring(0, LONGEST_DETAIL) + "…" : it)
            .toList();
    String estimate =
        String.format(
            Locale.ROOT,
            "cost=%.2f rows=%.0f",
            node.path("Total Cost").asDouble(0),
            node.path("Plan Rows").asDouble(0));
    nodes.add(new QueryPlan.Node(depth, title(node), estimate, details));
    node.path("Plans").forEach(child -> add(child, depth + 1, nodes));
  }

  private static String title(JsonNode node) {
    String type = text(node.path("Node Type"));
    String kind =
        Stream.of("Partial Mode", "Strategy", "Join Type", "Command", "Scan Direction")
            .map(it -> text(node.path(it)))
            .filter(
                it -> !Set.of("", "Simple", "Plain", "Inner", "Forward", "NoMovement").contains(it))
            .collect(Collectors.joining(", "));
    return part(node, "Subplan Name", "", ": ")
        + (node.path("Parallel Aware").asBoolean(false) ? "Parallel " : "")
        + (type.equals("ModifyTable") ? text(node.path("Operation")) : type)
        + (kind.isEmpty() ? "" : " (" + kind + ")")
        + part(node, "Index Name", " using ", "")
        + part(node, "Relation Name", " on ", "")
        + part(node, "Function Name", " on ", "")
        + part(node, "CTE Name", " on ", "");
  }

  private static String part(JsonNode node, String field, String before, String after) {
    return node.has(field) ? before + text(node.path(field)) + after : "";
  }

  private static String text(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(ExplainOutput::text).collect(Collectors.joining(", "))
        : value.isValueNode() ? value.asString("") : "";
  }
}
