package reprise.postgres.replay.database;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;

/** Finds production's tables and columns, as of one end of a capture, in the test database. */
public final class TableMapping {
  private final Map<String, Catalog.Relation> production;
  private final Map<String, Catalog.Relation> test;

  public TableMapping(Catalog production, Catalog test) {
    var spelling =
        new ProductionNames(
            production.relations().stream().map(Catalog.Relation::qualified).toList());
    this.production = byName(production, spelling);
    this.test = byName(test, spelling);
  }

  /** The tables and columns that only the test database has. */
  public Set<String> added() {
    var added = new TreeSet<String>();
    test.forEach(
        (name, relation) -> {
          if (isTable(production.get(name))) {
            added.addAll(addedColumns(name));
          } else if (isTable(relation)) {
            added.add(name);
          }
        });
    return added;
  }

  List<String> addedColumns(String table) {
    var added = new ArrayList<>(columns(test, table));
    added.removeAll(counterparts(table));
    return added.stream().map(column -> table + "." + column).toList();
  }

  /** The columns that hold production's, in production's order. Renamed ones keep their places. */
  List<String> counterparts(String table) {
    List<String> wanted = columns(production, table);
    List<String> found = columns(test, table);
    if (!production.containsKey(table)) {
      return found;
    }
    return found.containsAll(wanted)
        ? wanted
        : found.subList(0, Math.min(found.size(), wanted.size()));
  }

  /** Production's tables whose names now lead to views. */
  List<String> behindViews() {
    return test.values().stream()
        .filter(it -> it.kind().equals("v") && isTable(production.get(it.qualified())))
        .map(Catalog.Relation::qualified)
        .toList();
  }

  /** A restore puts inherited columns first, even those that the parent got later. */
  public List<String> reorderedHeirs() {
    return production.values().stream()
        .filter(it -> !it.ancestors().isEmpty())
        .map(Catalog.Relation::qualified)
        .filter(
            name ->
                !columns(test, name).stream()
                    .filter(counterparts(name)::contains)
                    .toList()
                    .equals(counterparts(name)))
        .toList();
  }

  private static boolean isTable(Catalog.@Nullable Relation relation) {
    return relation != null && relation.kind().matches("[rp]");
  }

  private static List<String> columns(Map<String, Catalog.Relation> relations, String name) {
    Catalog.Relation relation = relations.get(name);
    return relation == null
        ? List.of()
        : relation.columns().stream().map(Catalog.Column::name).toList();
  }

  private static Map<String, Catalog.Relation> byName(Catalog catalog, ProductionNames spelling) {
    var relations = new LinkedHashMap<String, Catalog.Relation>();
    catalog
        .relations()
        .forEach(relation -> relations.put(spelling.of(relation.qualified()), relation));
    return relations;
  }
}
