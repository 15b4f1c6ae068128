package reprise.postgres.analysis.window;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.text.Tokens;

/**
 * What a definition in a capture may do to a table's keys. Neither catalog shows that if it is
 * undone again, so a table keeps its rows as objects only through definitions known to be safe.
 */
final class KeyChanges {
  private static final Set<String> ADD_A_KEY = Tokens.words("unique primary exclude including");

  /** The actions of ALTER TABLE that leave each column's name, type and collation as they are. */
  private static final Set<String> SAFE_ACTIONS =
      Tokens.words(
          "add attach cluster detach disable enable force no owner replica reset set validate");

  /** The same for those on one column. */
  private static final Set<String> SAFE_ON_A_COLUMN = Tokens.words("add drop reset restart set");

  /** What an ALTER TABLE may SET, and leave the table's row changes whole. */
  private static final Set<String> SAFE_TO_SET = Tokens.words("( tablespace without");

  private final Set<String> atStart;
  private final Set<String> atEnd;

  /** The first statement that made each table. */
  private final Map<String, String> created = new HashMap<>();

  /** Takes the names of the relations in both catalogs. */
  KeyChanges(Set<String> atStart, Set<String> atEnd) {
    this.atStart = atStart;
    this.atEnd = atEnd;
  }

  /** The relations to add to the table's definitions, for what the catalogs do not say. */
  List<Catalog.Relation> of(Command.Definition definition) {
    return Stream.of(ofKeys(definition), ofDecoding(definition), ofSharing(definition))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Catalog.Relation> ofSharing(Command.Definition definition) {
    Tokens sql = definition.words();
    if (sql.has("rename", "to")) {
      return shared(sql.lastName());
    }
    boolean creates = sql.is(0, "create") && sql.slice(1, 4).has("table");
    return creates && !TemporaryObjects.areMadeBy(sql) && !definition.tables().isEmpty()
        ? shared(definition.tables().getFirst())
        : Optional.empty();
  }

  private Optional<Catalog.Relation> shared(String table) {
    return atStart.contains(table) || atEnd.contains(table)
        ? Optional.empty()
        : Optional.of(Catalog.Relation.bare(table, Catalog.Relation.SHARED, List.of(), List.of()));
  }

  /** The same for the table that a SELECT INTO makes. */
  List<Catalog.Relation> ofQueryInto(String table, boolean temporary) {
    String kind = temporary ? Catalog.Relation.TEMPORARY : Catalog.Relation.REKEYED;
    return temporary || atStart.contains(table)
        ? List.of(Catalog.Relation.bare(table, kind, List.of(), List.of()))
        : shared(table).stream().toList();
  }

  private static Optional<Catalog.Relation> ofDecoding(Command.Definition definition) {
    Tokens sql = definition.words();
    return definition.tables().stream()
        .findFirst()
        .filter(
            table ->
                sql.is(0, "alter", "table")
                    && actions(sql, table).stream().anyMatch(KeyChanges::mayHideChanges))
        .map(
            table ->
                Catalog.Relation.bare(table, Catalog.Relation.UNDECODED, List.of(), List.of()));
  }

  /** Row changes may then be missing, come under another name, or lack their keys. */
  private static boolean mayHideChanges(Tokens action) {
    return action.is(0, "replica")
        || action.is(0, "rename", "to")
        || (action.is(0, "set") && !action.isAny(1, SAFE_TO_SET));
  }

  private Optional<Catalog.Relation> ofKeys(Command.Definition definition) {
    Tokens sql = definition.words();
    if (sql.is(0, "create", "unique", "index")) {
      return change(definition.names().getFirst(), sql, true);
    }
    if (definition.tables().isEmpty()) {
      return Optional.empty();
    }
    String table = definition.tables().getFirst();
    if (sql.is(0, "alter", "table")) {
      return change(table, sql, actions(sql, table).stream().allMatch(KeyChanges::isSafe));
    }
    if (!sql.is(0, "create") || !sql.slice(1, 4).has("table")) {
      return Optional.empty();
    }
    boolean only =
        atStart.contains(table)
            ? sql.is(1, "table", "if", "not", "exists") && !sql.has("pg_temp", ".")
            : created.computeIfAbsent(table, _ -> sql.text()).equals(sql.text());
    return only && atEnd.contains(table) ? Optional.empty() : change(table, sql, only);
  }

  private Optional<Catalog.Relation> change(String table, Tokens sql, boolean safe) {
    List<String> uniques = sql.hasAny(ADD_A_KEY) ? List.of(sql.text()) : List.of();
    return safe && uniques.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Catalog.Relation.bare(table, safe ? "" : Catalog.Relation.REKEYED, List.of(), uniques));
  }

  private static List<Tokens> actions(Tokens sql, String table) {
    int name = 2;
    while (name < sql.size() && (!sql.name(name).equals(table) || sql.is(name + 1, "."))) {
      name++;
    }
    return sql.from(name + 1).split(",");
  }

  private static boolean isSafe(Tokens action) {
    int verb = action.is(1, "column") ? 3 : 2;
    return action.is(0, "alter")
        ? action.isAny(verb, SAFE_ON_A_COLUMN) && !action.is(verb, "set", "data")
        : action.isAny(0, SAFE_ACTIONS);
  }
}
