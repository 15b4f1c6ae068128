package reprise.postgres.state.advance;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;

/**
 * Compares an upgraded clone's expressions with production's. pg_upgrade has printed and parsed
 * each again, so only what neither that nor another version's printing changes counts.
 */
final class ReprintedDefinitions {
  private static final String NAME = "(?:\"[^\"]*+\"|\\b[a-z_][a-z0-9_$]*+)";

  /**
   * Qualifiers, column aliases, a default that 16 began to print, quotes and grouping. It captures
   * a string, which must stay.
   */
  private static final Pattern LAYOUT =
      Pattern.compile("('[^']*+')|%1$s\\.| AS %1$s| NO INDENT|[\\s()\"]".formatted(NAME));

  /** Parsing moves the cast of an array to its elements. */
  private static final Pattern CASTS =
      Pattern.compile("('[^']*+')|::(?:%s|\\.| (?=[a-z])|\\([0-9,]++\\)|\\[])++".formatted(NAME));

  /** An extension may have to be updated for the upgrade. */
  private static final String OF_EXTENSIONS =
      """
      SELECT coalesce('the table ' || c.oid::regclass, 'the routine ' || coalesce(proname, oprname, '::' || typname))
      FROM pg_depend LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
        LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
        LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (classid, objid)
        LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid)
      WHERE deptype = 'e'
      """;

  private ReprintedDefinitions() {}

  /** In words, the first object that both have, and define otherwise. */
  static Optional<String> difference(Catalog production, Database clone) {
    Catalog cloned = Catalog.read(clone);
    Map<String, List<String>> there = of(production);
    Map<String, List<String>> here = of(cloned);
    // pg_upgrade drops invalid indexes. The outline shows the loss of any other.
    Map<String, List<String>> uniques = uniquesOf(production);
    uniquesOf(cloned)
        .forEach(
            (table, own) -> {
              own.removeAll(uniques.getOrDefault(table, List.of()));
              requireNonNull(here.get(table)).addAll(own);
            });
    clone.column(OF_EXTENSIONS).forEach(name -> here.remove(History.unquoted(name)));
    return here.keySet().stream()
        .filter(name -> there.containsKey(name) && !there.get(name).equals(here.get(name)))
        .map(name -> name.replace("the routine ::", "the type "))
        .findFirst();
  }

  private static Map<String, List<String>> of(Catalog catalog) {
    var all = new TreeMap<String, List<String>>();
    for (Catalog.Relation table : catalog.relations()) {
      var parts = new ArrayList<>(List.of(table.onAccess(), table.checks(), "KEY " + table.key()));
      // Versions differ in which of these a partition shows as its own.
      if (table.ancestors().isEmpty()) {
        table.triggers().forEach(it -> parts.add(it.definition()));
        table.foreignKeys().forEach(it -> parts.add(it.toString()));
      }
      table.columns().stream()
          // pg_upgrade may drop a default that is null, and give a partition its parent's identity.
          .filter(it -> !it.fill().matches("|\\(*NULL::.*|nextval\\(NULL\\)"))
          .forEach(it -> parts.add(it.name() + " DEFAULT " + it.fill()));
      add(all, "the table " + table.qualified(), parts.stream());
    }
    for (Catalog.Routine it : catalog.routines()) {
      add(
          all,
          "the routine " + it.name(),
          Stream.concat(Stream.of(it.body()), it.settings().stream()));
    }
    for (Catalog.Sequence it : catalog.sequences()) {
      add(all, "the sequence " + it.qualified(), Stream.of(it.increment() + " " + it.cached()));
    }
    all.values().forEach(parts -> parts.sort(null));
    return all;
  }

  private static Map<String, List<String>> uniquesOf(Catalog catalog) {
    var all = new TreeMap<String, List<String>>();
    catalog
        .relations()
        .forEach(it -> add(all, "the table " + it.qualified(), it.uniques().stream()));
    return all;
  }

  /** A catalog lists an object's checks or policies in any order. */
  private static void add(Map<String, List<String>> all, String name, Stream<String> parts) {
    all.computeIfAbsent(History.unquoted(name), _ -> new ArrayList<>())
        .addAll(parts.flatMap(sql -> Stream.of(essence(sql).split(";", -1))).toList());
  }

  static String essence(String sql) {
    return LAYOUT
        .matcher(sql.contains("ARRAY[") ? CASTS.matcher(sql).replaceAll("$1") : sql)
        .replaceAll("$1");
  }
}
