package reprise.postgres.replay.verdict;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.Versions;
import reprise.postgres.changes.logical.Versions.Row;
import reprise.postgres.changes.logical.Versions.Version;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ScanSession;
import tools.jackson.core.type.TypeReference;

/** Finds the rows in which tables have ended up unlike production's, among those written. */
final class FinalRows {
  /** Of the rows that each side wrote. */
  private static final int MOST = 200_000;

  private static final int NAMED = 3;
  private static final int LOOKUPS_AT_ONCE = 1000;
  private static final TypeReference<Map<String, @Nullable String>> CELLS =
      new TypeReference<>() {};

  /** {@code production} is null if that never wrote the row. */
  private record Difference(String words, @Nullable Version production) {}

  private final Database database;
  private final RowKeys keys;
  private final Versions versions;

  /** What production added to tables whose rows have no key. */
  private final Map<Row, List<Version>> added = new LinkedHashMap<>();

  /** Those tables in which it did more than that. */
  private final Set<String> rewritten = new HashSet<>();

  /** Whether the above hold all that production wrote. */
  private boolean whole;

  private long followed;

  /**
   * @param changes hands over production's, in their order
   * @param tables the qualified names of those that hold the rows themselves
   * @param schemaChanged whether clients may have rewritten rows with no change to show it
   */
  FinalRows(
      Database database,
      RowKeys keys,
      Consumer<RowLog.Visitor> changes,
      Set<String> tables,
      boolean schemaChanged) {
    whole = !schemaChanged;
    this.database = database;
    this.keys = keys;
    versions = new Versions(keys, _ -> hasRoom());
    changes.accept(
        (xid, change) -> {
          if (change.kind() == RowChange.Kind.TRUNCATE || tables.contains(change.table())) {
            take(xid, change);
          }
        });
  }

  /** A sentence for each of the first rows that differ, and one for the rest. */
  List<String> describe(List<String> partitions, Optional<Authors> authors) {
    List<Difference> all = partitions.stream().flatMap(it -> compare(it).stream()).toList();
    List<Difference> named = all.subList(0, Math.min(all.size(), NAMED));
    Map<Version, Long> requests =
        authors
            .map(
                it ->
                    it.of(
                        named.stream()
                            .map(Difference::production)
                            .filter(Objects::nonNull)
                            .toList()))
            .orElse(Map.of());
    var sentences = new ArrayList<String>();
    named.forEach(it -> sentences.add(it.words + author(it.production, requests) + "."));
    if (all.size() > NAMED) {
      sentences.add("At least %d more of its rows differ.".formatted(all.size() - NAMED));
    }
    return sentences;
  }

  /** Whether each row that production left in the table can be looked for. */
  boolean knowsAllOf(String table) {
    return whole && keys.tables().containsKey(table) && !rewritten.contains(table);
  }

  /** The first of those that differs, in words. */
  Optional<String> firstUnlikeProductions(String table) {
    return compare(table).stream()
        .filter(it -> it.production != null)
        .map(Difference::words)
        .findFirst();
  }

  private static String author(@Nullable Version version, Map<Version, Long> requests) {
    if (version == null) {
      return "";
    }
    return requests.containsKey(version)
        ? ", last written by request " + requests.get(version)
        : ", last written by transaction " + version.xid() + ", which bypassed the gateways";
  }

  private boolean hasRoom() {
    whole &= ++followed < MOST;
    return followed < MOST;
  }

  private void take(long xid, RowChange change) {
    versions.take(xid, change);
    if (change.kind() == RowChange.Kind.INSERT && !keys.isUnique(change.table()) && hasRoom()) {
      added
          .computeIfAbsent(new Row(change.table(), change.after()), _ -> new ArrayList<>(1))
          .add(new Version(change.after(), xid, change.position()));
    } else if (!keys.isUnique(change.table())) {
      rewritten.add(change.table());
      rewritten.addAll(change.truncated());
    }
  }

  /** Row changes have null for a virtual column. */
  private List<Difference> compare(String table) {
    List<String> columns =
        database.column(
            "SELECT attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relkind ="
                + " 'r' AND attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped"
                + " AND attgenerated <> 'v' ORDER BY attnum",
            table);
    if (columns.isEmpty()) {
      return List.of();
    }
    return keys.isUnique(table) ? compareByKey(table, columns) : compareAdded(table, columns);
  }

  private List<Difference> compareByKey(String table, List<String> columns) {
    if (!columns.containsAll(keys.of(table, Map.of()).keySet())) {
      return List.of();
    }
    var own = new LinkedHashMap<Row, Map<String, @Nullable String>>();
    for (Map<String, @Nullable String> cells : written(table, columns)) {
      own.put(new Row(table, keys.of(table, cells)), cells);
    }
    var differences = new ArrayList<Difference>();
    var others = new ArrayList<Map.Entry<Row, Version>>();
    for (Map.Entry<Row, Version> production : versions.latest.entrySet()) {
      Map<String, @Nullable String> cells = own.remove(production.getKey());
      if (cells != null) {
        contrast(production, cells, differences);
      } else if (production.getKey().table().equals(table)) {
        others.add(production);
      }
    }
    others.stream()
        .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
        .takeWhile(_ -> differences.size() < NAMED)
        .forEach(batch -> lookUp(table, columns, batch, differences));
    if (whole) {
      own.keySet().forEach(row -> differences.add(onlyReplayed(row)));
    }
    return differences;
  }

  private List<Difference> compareAdded(String table, List<String> columns) {
    List<Row> rows = added.keySet().stream().filter(it -> it.table().equals(table)).toList();
    List<String> shown = rows.isEmpty() ? columns : List.copyOf(rows.getFirst().key().keySet());
    boolean decoded = keys.tables().containsKey(table);
    if (!whole || !decoded || rewritten.contains(table) || !columns.containsAll(shown)) {
      return List.of();
    }
    List<Map<String, @Nullable String>> own = written(table, shown);
    if (own.size() == MOST) {
      return List.of();
    }
    var extra = new ArrayList<Difference>();
    for (Map<String, @Nullable String> cells : own) {
      var row = new Row(table, cells);
      List<Version> equal = added.getOrDefault(row, List.of());
      if (equal.isEmpty()) {
        extra.add(onlyReplayed(row));
      } else {
        equal.removeLast();
      }
    }
    var missing = new ArrayList<Difference>();
    for (Row row : rows) {
      added
          .getOrDefault(row, List.of())
          .forEach(it -> missing.add(new Difference(row + " is missing", it)));
    }
    // One of each side shows best how they differ.
    missing.addAll(Math.min(1, missing.size()), extra.subList(0, Math.min(1, extra.size())));
    missing.addAll(extra.subList(Math.min(1, extra.size()), extra.size()));
    return missing;
  }

  private static Difference onlyReplayed(Row row) {
    return new Difference(row + " was written only in the replay", null);
  }

  private static void contrast(
      Map.Entry<Row, Version> production,
      @Nullable Map<String, @Nullable String> cells,
      List<Difference> differences) {
    Version version = production.getValue();
    if (version.values() == null || cells == null) {
      if (version.values() != null || cells != null) {
        String words = cells == null ? " is missing" : " is still there";
        differences.add(new Difference(production.getKey() + words, version));
      }
    } else if (!version.contrast(cells).isEmpty()) {
      differences.add(
          new Difference(production.getKey() + " has " + version.contrast(cells), version));
    }
  }

  /** The rows that this run has written and left. */
  private List<Map<String, @Nullable String>> written(String table, List<String> columns) {
    String query =
        """
        SELECT json_object(ARRAY[%s]::text[], ARRAY[%s]::text[]) FROM ONLY %s
        WHERE age(xmin) < (SELECT age(began) FROM reprise.rows_run) LIMIT %d
        """
            .formatted(
                literals(columns),
                columns.stream()
                    .map(it -> "reprise.printed(" + Database.quote(it) + ")")
                    .collect(joining(",")),
                table,
                MOST);
    return ScanSession.of(database).plan(table, _ -> query, database::column).stream()
        .map(json -> Json.MAPPER.readValue(json, CELLS))
        .toList();
  }

  private void lookUp(
      String table,
      List<String> columns,
      List<Map.Entry<Row, Version>> rows,
      List<Difference> differences) {
    List<String> found =
        database.column(
            """
            SELECT cells FROM jsonb_array_elements(?::jsonb) WITH ORDINALITY AS keys (key, n),
              reprise.find(?::regclass, key, true, ARRAY[%s]::text[]) ORDER BY n
            """
                .formatted(literals(columns)),
            Json.MAPPER.writeValueAsString(rows.stream().map(it -> it.getKey().key()).toList()),
            table);
    for (int i = 0; i < rows.size(); i++) {
      String json = found.get(i);
      contrast(
          rows.get(i), json.isEmpty() ? null : Json.MAPPER.readValue(json, CELLS), differences);
    }
  }

  private static String literals(List<String> names) {
    return names.stream().map(Database::literal).collect(joining(","));
  }
}
