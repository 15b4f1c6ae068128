package reprise.postgres.analysis.tables;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.text.Tokens;

/**
 * Tells apart the tables that share a name and their keys, as under a schema for each tenant. Each
 * line {@code L} of theirs has more beside it:
 *
 * <ul>
 *   <li>A write that is known to be in schema S takes {@code L#in S}, and amends {@code L}. Any
 *       other takes {@code L}, and amends {@code L#in any schema}.
 *   <li>A read that is known to be in S reads {@code L#in S} and {@code L#in any schema}. Any other
 *       reads {@code L}.
 * </ul>
 */
public final class SameNamedTables {
  private static final String IN = "#in ";
  private static final String ANY = "any schema";

  private final Map<String, String> schemaByTable = new HashMap<>();
  private final Map<String, String> tableBySchema = new HashMap<>();

  SameNamedTables(List<Catalog.Relation> tables) {
    for (Catalog.Relation table : tables) {
      String schema = Tokens.of(table.qualified()).name(0);
      schemaByTable.put(table.qualified(), schema);
      tableBySchema.put(schema, table.qualified());
    }
  }

  /** Whether these are several plain tables, whose keys are the same in every way. */
  static boolean areAlike(List<Catalog.Relation> tables) {
    if (tables.size() < 2
        || tables.stream().map(Catalog.Relation::oid).distinct().count() < tables.size()
        || tables.stream().map(Catalog.Relation::qualified).distinct().count() < tables.size()
        || !tables.stream().allMatch(it -> it.kind().equals("r") && it.ancestors().isEmpty())
        || tables.stream().map(SameNamedTables::keysOf).distinct().count() > 1) {
      return false;
    }
    Catalog.Relation first = tables.getFirst();
    List<Catalog.Column> common = commonColumns(tables);
    Tokens indexes = Tokens.of(String.join(" ", first.uniques()));
    return first.columns().stream()
        .filter(it -> !common.contains(it))
        .map(Catalog.Column::name)
        .noneMatch(
            name ->
                first.key().contains(name)
                    || indexes.list().stream().anyMatch(it -> it.name().equals(name)));
  }

  /** Those of the first table that all have, with the same meaning. */
  static List<Catalog.Column> commonColumns(List<Catalog.Relation> tables) {
    return tables.getFirst().columns().stream()
        .filter(
            column ->
                tables.stream()
                    .allMatch(it -> it.columns().stream().anyMatch(own -> isLike(own, column))))
        .toList();
  }

  public @Nullable String schemaOf(String qualified) {
    return schemaByTable.get(qualified);
  }

  /** The only one of them that has such a table. A search passes over those that it may not use. */
  public @Nullable String among(List<String> schemas) {
    List<String> having = schemas.stream().filter(tableBySchema::containsKey).distinct().toList();
    return having.size() == 1 ? having.getFirst() : null;
  }

  /** Replaces the touches from an index on by those in a schema, or with null in any. */
  public static void place(List<Touch> touches, int from, @Nullable String schema) {
    place(touches, from, schema, it -> it, (_, moved) -> moved);
  }

  /** For writes to a table whose schema is not known, in case it has namesakes. */
  public static void placeInAny(Table table, List<Touch> writes, int from) {
    if (table.namesakes != null) {
      place(writes, from, null);
    }
  }

  public static void placeCells(List<Cells> cells, int from, @Nullable String schema) {
    place(cells, from, schema, Cells::rows, (it, moved) -> new Cells(moved, it.columns()));
  }

  private static <T> void place(
      List<T> items,
      int from,
      @Nullable String schema,
      Function<T, Touch> touchOf,
      BiFunction<T, Touch, T> with) {
    for (int i = items.size() - 1; i >= from; i--) {
      T item = items.get(i);
      Touch touch = touchOf.apply(item);
      boolean reads = touch.mode() == Touch.Mode.READ;
      if (schema != null) {
        items.set(i, with.apply(item, on(touch, touch.mode(), IN + schema)));
      }
      if (schema != null || !reads) {
        Touch.Mode mode = reads ? Touch.Mode.READ : Touch.Mode.AMEND;
        items.add(with.apply(item, on(touch, mode, reads || schema == null ? IN + ANY : "")));
      }
    }
  }

  private static List<Object> keysOf(Catalog.Relation table) {
    return List.of(table.key(), Set.copyOf(table.uniques()));
  }

  private static boolean isLike(Catalog.Column one, Catalog.Column other) {
    return one.name().equals(other.name())
        && one.type() == other.type()
        && one.deterministic() == other.deterministic()
        && one.derived() == other.derived();
  }

  private static Touch on(Touch touch, Touch.Mode mode, String suffix) {
    return new Touch(mode, touch.table() + suffix, touch.low(), touch.high());
  }
}
