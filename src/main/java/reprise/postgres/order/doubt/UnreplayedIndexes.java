package reprise.postgres.order.doubt;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Follows the indexes that production built or dropped concurrently, and a replay does not. An
 * index changes no row and no answer. It only makes some writes to its table fail, or go another
 * way.
 */
final class UnreplayedIndexes {
  private static final Set<String> ON_INDEXES = Tokens.words("index reindex cluster repack");

  private final Schema schema;

  /** The tables that gained one, and whether any was unique. */
  private final Map<Table, Boolean> tables = new HashMap<>();

  /** The tables that lost one which can reject a row. */
  private final Set<Table> stricter = new HashSet<>();

  private final Set<String> names = new HashSet<>();

  UnreplayedIndexes(Schema schema) {
    this.schema = schema;
  }

  /** Takes the first words of a command that succeeded. Tells whether it can follow that. */
  boolean take(Tokens words) {
    String last = words.name(words.size() - 1);
    if (words.is(0, "drop", "index", "concurrently")) {
      return drop(last);
    }
    int on = words.find(0, Set.of("on"));
    if (!words.is(0, "create")
        || on == words.size()
        || schema.catalog().relations().stream().noneMatch(it -> it.name().equals(last))) {
      return false;
    }
    tables.merge(schema.table(last), words.is(1, "unique"), Boolean::logicalOr);
    if (!words.is(on - 1, "concurrently")) {
      names.add(words.name(on - 1));
    }
    return true;
  }

  private boolean drop(String name) {
    List<Catalog.Index> known =
        schema.catalog().indexes().stream().filter(it -> it.name().equals(name)).toList();
    known.stream()
        .filter(Catalog.Index::rejects)
        .forEach(it -> stricter.add(schema.table(it.table())));
    return !names.add(name) || !known.isEmpty();
  }

  /** Whether it is a write that one of them may turn away, on one server only. */
  boolean mayReject(Action action) {
    Effects effects = action.footprint.effects;
    boolean fails = action.failed() || effects.maySubcommit();
    if (tables.isEmpty() && stricter.isEmpty()) {
      return false;
    }
    return stricter.stream().anyMatch(effects::stores)
        || tables.entrySet().stream()
            .anyMatch(
                it ->
                    effects.stores(it.getKey())
                        && (fails || (it.getValue() && effects.handlesConflicts(it.getKey()))));
  }

  /** Whether it is a command that may name one, or need a unique one. */
  boolean mayActOnOne(Action action) {
    Tokens sql = action.footprint.effects.command();
    if ((tables.isEmpty() && names.isEmpty())
        || (action.verb != Verb.SCHEMA && action.verb != Verb.MAINTENANCE)) {
      return false;
    }
    return (sql.hasAny(ON_INDEXES) && !sql.is(0, "create"))
        || (sql.has("references") && tables.containsValue(true))
        || IntStream.range(0, sql.size()).anyMatch(i -> names.contains(sql.name(i)));
  }
}
