package reprise.postgres.objects;

import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** The effects of statements that define, empty, lock or maintain tables. */
final class Definitions {
  private static final Set<String> CODE =
      Tokens.words(
          "view function procedure trigger rule policy sequence extension serial bigserial"
              + " smallserial identity nextval rename aggregate operator");
  private static final Set<String> KEEPS_ROWS =
      Tokens.words("lock vacuum analyze analyse cluster reindex comment refresh");
  private static final Set<String> TEMPORARY = Tokens.words("temp temporary");
  private static final Set<String> BEFORE_TEMPORARY =
      Tokens.words("create replace local global into");
  private static final Set<String> BEFORE_NEW_TABLE =
      Tokens.words("table exists into temp temporary unlogged");

  private final Analysis analysis;
  private final Effects effects;
  private final Schema schema;
  private final Writes writes;
  private final Builtins builtins;

  Definitions(Analysis analysis, Effects effects, Schema schema, Writes writes) {
    this.analysis = analysis;
    this.effects = effects;
    this.schema = schema;
    this.writes = writes;
    builtins = new Builtins(effects, schema);
  }

  void of(Tokens sql) {
    effects.exclusive = IntStream.range(0, sql.size()).noneMatch(i -> makesTemporary(sql, i));
    if (effects.verb == Verb.SCHEMA && !sql.is(0, "truncate")) {
      schema.catalog().eventTriggers().forEach(name -> analysis.routine(name, null));
    }
    if (sql.is(0, "refresh")) {
      refresh(schema.table(sql.name(sql.find(0, Set.of("with", ";")) - 1)));
    }
    if (sql.isAny(0, KEEPS_ROWS)
        || (sql.is(1, "index") && !sql.is(0, "truncate") && !sql.is(0, "select"))) {
      return;
    }
    if (sql.hasAny(CODE) && !sql.is(0, "truncate") && !sql.is(0, "drop")) {
      effects.doubts.add(Doubt.SCHEMA_CHANGE);
    }
    effects.opaque |= sql.has("cascade");
    boolean runsCode = !sql.hasAny(CODE);
    if (runsCode && sql.has("select")) {
      analysis.statement(sql);
    }
    if (sql.has("including")) {
      effects.doubts.add(Doubt.GENERATED);
    }
    long validated = sql.is(0, "alter") || sql.is(1, "unique") ? Table.ALL : 0;
    for (int i = 0; i < sql.size(); i++) {
      builtins.token(sql, i);
      if (runsCode && sql.is(i + 1, "(")) {
        analysis.routine(sql.name(i), null);
      }
      if (schema.hasTable(sql.name(i)) || sql.isAny(sql.lead(i), BEFORE_NEW_TABLE)) {
        Table table = schema.table(sql.name(i));
        boolean source =
            sql.is(sql.lead(i), "like")
                || (sql.isAny(sql.lead(i), Set.of("from", "join", ",")) && sql.has("select"));
        effects.accesses.add(
            source
                ? new Effects.Access(
                    table, Effects.Mode.READ, Rows.ANY, Table.ALL, Table.ALL, 0, false)
                : new Effects.Access(
                    table, Effects.Mode.DELETE, Rows.ANY, validated, 0, Table.ALL, false));
        if (sql.is(0, "truncate")) {
          writes.follow(table, Catalog.Trigger.TRUNCATE);
        }
      }
    }
    if (effects.doubts.contains(Doubt.VOLATILE)) {
      effects.doubts.add(Doubt.SCHEMA_CHANGE);
    }
  }

  /** Elsewhere the word is a name, as of a column. */
  private static boolean makesTemporary(Tokens sql, int index) {
    return sql.isAny(index, TEMPORARY) && sql.isAny(index - 1, BEFORE_TEMPORARY);
  }

  /** The view's query has no stand-in for the clock. */
  private void refresh(Table view) {
    effects.accesses.add(
        new Effects.Access(view, Effects.Mode.DELETE, Rows.ANY, 0, 0, Table.ALL, false));
    writes.follow(view, Catalog.Trigger.TRUNCATE);
    if (effects.readsClock) {
      effects.doubts.add(Doubt.VOLATILE);
    }
  }
}
