package reprise.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import reprise.model.Touch;
import reprise.plan.read.PathDescription;
import reprise.plan.read.PathDescription.Conflict;
import reprise.plan.read.PathDescription.Extent;
import reprise.plan.read.PathDescription.Hop;
import reprise.sqltext.Skeleton;

/**
 * The statements and objects that make up a critical path, the commonest first. It has no values.
 * Each share is of the path's requests, and comes with the ID of one.
 *
 * @param requests on the path, or 0 if the plan does not say
 * @param sampled how many of those the shares rest on
 * @param sessionOrder the share that follows a request of its own session, and so no object
 */
public record PathMakeup(
    long requests,
    int sampled,
    double sessionOrder,
    List<ByStatement> statements,
    List<ByObject> objects) {
  private static final int SHOWN = 5;

  public record ByStatement(String statement, double share, long request) {
    public String label(int length) {
      return statement.isEmpty() ? "(a step that no client sent)" : Words.label(statement, length);
    }
  }

  public record ByObject(String table, Extent extent, double share, long request) {
    public String label() {
      String name = Words.label(table, 200);
      return switch (extent) {
        case ROW -> "a row of " + name;
        case RANGE -> "a range of " + name;
        case TABLE -> table.equals(Touch.EVERY_TABLE) ? "every table" : "all of " + name;
      };
    }
  }

  public static PathMakeup of(PathDescription path) {
    List<Hop> hops = path.hops();
    List<Hop> edges = hops.stream().filter(hop -> hop.conflict() != null).toList();
    double all = Math.max(1, hops.size());
    var withoutValues = new Decoder(false);
    return new PathMakeup(
        path.length(),
        hops.size(),
        (hops.size() - edges.size()) / all,
        groups(hops, hop -> Skeleton.of(hop.statement()))
            .map(
                group ->
                    new ByStatement(
                        withoutValues.label(group.getFirst().statement()),
                        group.size() / all,
                        group.getFirst().request()))
            .toList(),
        groups(edges, hop -> Objects.requireNonNull(hop.conflict()))
            .map(group -> byObject(group.getFirst(), group.size() / all))
            .toList());
  }

  private static ByObject byObject(Hop example, double share) {
    Conflict conflict = Objects.requireNonNull(example.conflict());
    return new ByObject(conflict.table(), conflict.extent(), share, example.request());
  }

  private static Stream<List<Hop>> groups(List<Hop> hops, Function<Hop, Object> key) {
    return hops.stream().collect(groupingBy(key, LinkedHashMap::new, toList())).values().stream()
        .sorted(Comparator.comparingInt(group -> -group.size()));
  }

  public static String percent(double share) {
    return String.format(Locale.ROOT, "%.0f%%", 100 * share);
  }

  /** For the terminal. */
  public String text() {
    if (sampled == 0) {
      return "";
    }
    var out = new StringBuilder("\nThe critical path's requests run:\n");
    statements.stream().limit(SHOWN).forEach(it -> line(out, it.share, it.label(100)));
    out.append("They wait for:\n");
    line(out, sessionOrder, "their own session");
    objects.stream().limit(SHOWN).forEach(it -> line(out, it.share, it.label()));
    return out.toString();
  }

  private static void line(StringBuilder out, double share, String what) {
    out.append("  %4s  %s\n".formatted(percent(share), what));
  }
}
