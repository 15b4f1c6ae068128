package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.window.TemporaryVersions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Follows which version of its temporary routines a session has. A dropped one is kept. */
public final class SessionRoutines {
  /** By name and by inputs, the versions that it may have. */
  private final Map<String, Map<String, List<Catalog.Routine>>> known = new HashMap<>(0);

  /** Those that the open transaction has defined. */
  private final List<TemporaryRoutine> fresh = new ArrayList<>(0);

  /** Takes the session's next record, and gives the schema under which it ran. */
  public Schema follow(Schema schema, Exchange record) {
    if (schema.temporaryRoutines.isEmpty()) {
      return schema;
    }
    Effects effects = schema.effects(record.statement.text());
    Tokens sql = effects.command;
    if (effects.verb == Verb.ROLLBACK_TO) {
      forgetFresh(schema);
    } else if (!record.outcome.failed()) {
      TemporaryRoutine.definedBy(sql).ifPresent(it -> define(schema, it, record));
    }
    if (known.isEmpty() || effects.verb == Verb.SCHEMA) {
      return schema;
    }
    var own = new HashMap<String, List<Catalog.Routine>>();
    for (String name : TemporaryRoutine.calledBy(sql)) {
      if (known.containsKey(name)) {
        own.put(name, known.get(name).values().stream().flatMap(List::stream).toList());
      }
    }
    return own.isEmpty() ? schema : schema.inSession(own);
  }

  public void endTransaction(Schema schema, boolean committed) {
    if (!committed) {
      forgetFresh(schema);
    }
    fresh.clear();
  }

  private void define(Schema schema, TemporaryRoutine routine, Exchange record) {
    fresh.add(routine);
    put(
        routine,
        List.of(TemporaryVersions.read(routine.name(), record.statement.text(), schema.parser)));
  }

  /** After a rollback each may be any version again. */
  private void forgetFresh(Schema schema) {
    fresh.forEach(it -> put(it, schema.temporaryRoutines.getOrDefault(it.name(), List.of())));
  }

  private void put(TemporaryRoutine routine, List<Catalog.Routine> versions) {
    known.computeIfAbsent(routine.name(), _ -> new TreeMap<>()).put(routine.inputs(), versions);
  }
}
