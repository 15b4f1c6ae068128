package reprise.postgres.analysis.walk;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.window.TemporaryObjects;
import reprise.postgres.analysis.window.TemporaryVersions;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.parse.Clause;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Follows the statements that define, empty, lock or maintain things. */
public final class DdlCommands {
  /** What {@link reprise.postgres.analysis.window.WindowCatalog} cannot add to a catalog. */
  private static final Set<String> UNLEARNED =
      Tokens.words("rule extension aggregate operator cast event");

  private static final Set<String> STEPS = Tokens.words("increment cache");

  private static final Set<String> KEEP_TABLES =
      Tokens.words("notify listen unlisten commit rollback close deallocate prepare");
  private static final Set<String> ANALYZE = Tokens.words("analyze analyse");

  private final Analysis analysis;
  private final Effects effects;
  private final Schema schema;

  DdlCommands(Analysis analysis) {
    this.analysis = analysis;
    effects = analysis.effects;
    schema = analysis.schema;
  }

  void of(Command.Definition definition, Scope scope) {
    Tokens sql = definition.words();
    if (!scope.context.nested()
        && (TemporaryVersions.isOne(sql) || TemporaryRoutine.areDroppedBy(sql))) {
      // No other session can see it.
      dependOnSchema(0);
      schema.catalog().eventTriggers().forEach(analysis.routines::call);
      return;
    }
    boolean isPrivate = isPrivate(definition);
    changesSchema(sql, scope, isPrivate);
    if (hidesCode(definition)) {
      effects.doubts.add(Doubt.SCHEMA_CHANGE);
    }
    boolean alters = sql.is(0, "alter");
    if (alters && definition.clauses().stream().anyMatch(DdlCommands::draws)) {
      effects.doubts.add(Doubt.GENERATED);
    }
    if (alters || sql.slice(0, 3).has("index")) {
      analysis.terms.all(definition.expressions(), scope);
    } else {
      for (Clause clause : definition.clauses()) {
        if (clause instanceof Clause.Bounds bounds) {
          analysis.terms.all(bounds.values(), scope);
        }
      }
    }
    if (sql.is(0, "alter", "table")) {
      new TableRoutines(analysis).onUpkeep(sql);
      definition.tables().forEach(it -> runsUnspelledCode(schema.table(it), definition));
    }
    effects.times.readsClock |= sql.is(0, "alter", "domain") && sql.has("validate");
    Command query = definition.query();
    if (query != null && (!sql.slice(0, 6).has("view") || sql.is(1, "materialized"))) {
      analysis.run(query, scope, Command.Locking.NONE);
    }
    CodeEffects replaced =
        analysis.trace(
            () -> definition.tables().forEach(name -> replaces(name, alters ? Table.ALL : 0)));
    var others = new LinkedHashSet<>(definition.names());
    definition.tables().forEach(others::remove);
    for (String name : others.stream().filter(it -> !isPrivate && schema.hasTable(it)).toList()) {
      analysis.add(
          new Effects.Access(
              schema.table(name), Effects.Mode.READ, RowReach.ANY, Table.ALL, Table.ALL, 0, false));
    }
    if (sql.is(0, "truncate")) {
      if (!scope.context.nested()) {
        effects.unconditional.addAll(replaced.accesses);
      }
      definition
          .tables()
          .forEach(it -> analysis.writes.follow(schema.table(it), Catalog.Trigger.TRUNCATE));
    }
  }

  /**
   * An ALTER TABLE may run the table's checks, and fills a new column from its domain's default.
   */
  private void runsUnspelledCode(Table table, Command.Definition definition) {
    var checks = new Analysis(schema);
    table.definitions.forEach(it -> checks.routines.sql(it.checks(), null));
    effects.times.readsClock |= checks.effects.times.readsClock;

    var unfilled = new HashSet<String>();
    for (Clause clause : definition.clauses()) {
      if (clause instanceof Clause.Column column && hasOwnType(definition.words(), column.name())) {
        unfilled.add(column.name());
      } else if (clause instanceof Clause.Fill fill) {
        unfilled.remove(fill.column());
      }
    }
    table.filled().stream()
        .filter(it -> unfilled.contains(it.name()))
        .forEach(
            it -> {
              if (ColumnFills.sequenceOf(it.fill()).isEmpty()) {
                analysis.routines.sql("SELECT " + it.fill(), null);
              } else {
                effects.doubts.add(Doubt.GENERATED);
              }
            });
  }

  /** Whether a type of the database's own, as a domain is, follows the column's name. */
  private boolean hasOwnType(Tokens sql, String column) {
    return IntStream.range(0, sql.size())
        .filter(i -> sql.name(i).equals(column))
        .mapToObj(i -> sql.name(i + (sql.is(i + 2, ".") ? 3 : 1)))
        .anyMatch(
            name ->
                schema.catalog().types().stream()
                    .anyMatch(it -> Tokens.of(it.qualified()).lastName().equals(name)));
  }

  /** Orders a statement against schema changes, which write every table, and nothing else. */
  void dependOnSchema(long uses) {
    analysis.add(
        new Effects.Access(
            schema.table("#schema"), Effects.Mode.READ, RowReach.ANY, uses, uses, 0, false));
  }

  void selectInto(String table, Scope scope) {
    changesSchema(effects.command, scope, false);
    replaces(table, 0);
  }

  void utility(Tokens sql, Scope scope) {
    if (sql.is(0, "refresh")) {
      effects.locking.keepsDefinitions = !scope.context.nested();
      refresh(schema.table(sql.name(sql.find(0, Set.of("with")) - 1)));
    }
    if (Verb.of(sql) == Verb.MAINTENANCE) {
      new TableRoutines(analysis).onUpkeep(sql);
    }
    if (sql.is(0, "notify")) {
      effects.channels.add(sql.name(1));
    }
    if (scope.context.nested() && sql.is(0, "deallocate") && !PreparedTexts.dropsAll(sql)) {
      // A replay has its own names for the statements of Parse messages.
      effects.doubts.add(Doubt.SERVER_STATE);
    }
    if (sql.is(0, "explain") || sql.is(0, "show")) {
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (sql.is(0, "set") || sql.is(0, "reset")) {
      effects.session.changes = true;
    } else if (sql.isAny(0, ANALYZE) && sql.size() == 2 && schema.table(sql.name(1)).isPrivate()) {
      dependOnSchema(0);
    } else if (scope.context.nested() && sql.isAny(0, ANALYZE)) {
      effects.locking.analyzes = true;
      effects.writing.indirect = true;
    } else if (scope.context.nested() ? !sql.isAny(0, KEEP_TABLES) : effects.verb != Verb.DATA) {
      changesSchema(sql, scope, false);
    }
  }

  /** It may do whatever a statement that starts as it does can. */
  void unknown(Tokens sql) {
    Verb verb = Verb.of(sql);
    analysis.unreadable(verb == Verb.QUERY);
    if (verb == Verb.SCHEMA) {
      effects.locking.exclusive = true;
      effects.doubts.add(Doubt.SCHEMA_CHANGE);
    }
  }

  /** Whether it only makes, indexes, empties or drops tables that no other session sees. */
  private boolean isPrivate(Command.Definition definition) {
    Tokens sql = definition.words();
    boolean indexes = sql.is(0, "create") && sql.slice(1, 3).has("index");
    List<String> tables =
        indexes ? definition.names().stream().limit(1).toList() : definition.tables();
    return (indexes || sql.is(0, "truncate") || sql.is(0, "drop", "table") || makesTable(sql))
        && !(tables.isEmpty() || cascades(sql))
        && tables.stream().allMatch(it -> schema.table(it).isPrivate());
  }

  private static boolean makesTable(Tokens sql) {
    return sql.is(0, "create") && sql.slice(1, 4).has("table");
  }

  private void changesSchema(Tokens sql, Scope scope, boolean isPrivate) {
    boolean nested = scope.context.nested();
    effects.code.definitions.add(sql);
    if (isPrivate) {
      dependOnSchema(0);
      effects.code.definesTemporary |= nested;
      effects.code.leavesTemporary |= nested && makesTable(sql) && !sql.has("on", "commit", "drop");
    } else {
      effects.code.opaque |= nested || cascades(sql);
      effects.locking.exclusive |= !nested && !TemporaryObjects.areMadeBy(sql);
    }
    effects.generation.peeksAtSequences |=
        sql.hasAny(Hints.PEEKS)
            || IntStream.range(0, sql.size())
                .anyMatch(i -> !schema.sequences(sql.name(i)).isEmpty());
    if (Verb.of(sql) == Verb.SCHEMA && !sql.is(0, "truncate")) {
      schema.catalog().eventTriggers().forEach(analysis.routines::call);
    }
  }

  /** Whether later statements may do more, through what it defines, than the schema shows. */
  private boolean hidesCode(Command.Definition definition) {
    Tokens sql = definition.words();
    if (sql.is(0, "drop") || sql.is(0, "truncate")) {
      return false;
    }
    int kind = sql.is(1, "or", "replace") ? 3 : 1;
    return sql.isAny(kind, UNLEARNED)
        || (sql.is(kind, "domain") && !definition.expressions().isEmpty() && callsRoutine(sql))
        || (sql.is(0, "alter") && sql.has("rename") && !sql.is(kind, "index"))
        || (sql.is(0, "alter", "table") && hidesDraws(sql))
        || (!definition.clauses().stream().allMatch(Clause.Column.class::isInstance)
            && !schema.knows(definition));
  }

  /** Whether it makes an identity, or gives one other steps than the catalogs may show. */
  private static boolean hidesDraws(Tokens sql) {
    return sql.has("add", "generated")
        || IntStream.range(0, sql.size())
            .anyMatch(i -> sql.is(i - 1, "set") && sql.isAny(i, STEPS));
  }

  private boolean callsRoutine(Tokens sql) {
    return sql.has("default")
        || IntStream.range(0, sql.size()).anyMatch(i -> !schema.routines(sql.name(i)).isEmpty());
  }

  private static boolean cascades(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(i -> sql.is(i, "cascade") && !sql.is(i - 2, "on"));
  }

  /** A new serial column gets values for the rows that are there. */
  private static boolean draws(Clause clause) {
    return clause instanceof Clause.Fill fill
        && !ColumnFills.sequenceOf(fill.expression()).isEmpty();
  }

  private void replaces(String table, long uses) {
    analysis.add(
        new Effects.Access(
            schema.table(table), Effects.Mode.DELETE, RowReach.ANY, uses, 0, Table.ALL, false));
  }

  /** The view's query has no stand-in for the clock. */
  private void refresh(Table view) {
    replaces(view.name, 0);
    analysis.writes.follow(view, Catalog.Trigger.TRUNCATE);
    if (effects.times.readsClock) {
      effects.doubts.add(Doubt.VOLATILE);
    }
  }
}
