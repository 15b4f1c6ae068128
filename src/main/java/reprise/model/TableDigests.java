package reprise.model;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A database's row data in brief: each table's row count and an order-free digest of its rows. */
public record TableDigests(SortedMap<String, Digest> tables) {
  public static final TableDigests NONE = new TableDigests(new TreeMap<>());

  private static final String OVERWRITTEN = " before it was overwritten";

  /** One table's rows. */
  public record Digest(long rows, long sum) {
    public Digest plus(Digest other) {
      return new Digest(rows + other.rows, sum + other.sum);
    }
  }

  /** The name under which a table differs, if it did so only before the end. */
  public static String overwritten(String table) {
    return table + OVERWRITTEN;
  }

  /** The table that a name in digests stands for. */
  public static String tableOf(String name) {
    return name.endsWith(OVERWRITTEN)
        ? name.substring(0, name.length() - OVERWRITTEN.length())
        : name;
  }

  /** The first few of these tables, in words. */
  public static String some(List<String> tables) {
    int shown = Math.min(tables.size(), 5);
    return String.join(", ", tables.subList(0, shown))
        + (tables.size() > shown ? " and " + (tables.size() - shown) + " more tables" : "");
  }

  /** The tables that differ, or that only one side has. */
  public List<String> differences(TableDigests other) {
    return Stream.concat(tables.keySet().stream(), other.tables.keySet().stream())
        .distinct()
        .sorted()
        .filter(table -> !Objects.equals(tables.get(table), other.tables.get(table)))
        .toList();
  }
}
