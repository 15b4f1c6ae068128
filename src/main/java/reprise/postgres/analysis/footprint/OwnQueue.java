package reprise.postgres.analysis.footprint;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable.ValueLine;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * The part of a table in which a statement with SKIP LOCKED looks for rows: those with the values
 * that its arguments give some columns, such as a queue's name. No other row matters to it.
 *
 * @param reads those values, on the table's line of queues
 * @param wider the lines on which it would otherwise read ranges, or values
 */
public record OwnQueue(List<Touch> reads, Set<String> wider) {
  private static final Set<String> BY_KEY = Tokens.words("= ( ) . , ;");

  /** Null unless it has one. The statement must write no other rows than it has locked. */
  static @Nullable OwnQueue of(Footprint take, Table table) {
    Effects effects = take.effects;
    ValueLine line = table.lineOfQueues();
    List<Effects.Access> accesses =
        effects.accesses.stream().filter(it -> it.table() == table).toList();
    Selection selection =
        accesses.stream()
            .filter(it -> it.mode() == Effects.Mode.LOCK)
            .findFirst()
            .map(effects.selections::get)
            .orElse(null);
    if (line == null
        || selection == null
        || table.namesakes != null
        || accesses.stream().anyMatch(it -> it.mode() == Effects.Mode.READ)
        || (accesses.size() > 1 && !writesByKey(effects.command, table))
        || !Set.of(Doubt.SKIPS_LOCKED).containsAll(take.doubts)
        || effects.code.opaque
        || effects.code.readsAnything
        // Without a limit, a condition that fails on another queue's row is in no doubt.
        || !effects.command.has("limit")
        || take.mayMeetBadRow()) {
      return null;
    }
    List<Touch> reads = take.actual.search.inQueues(line, selection);
    return reads == null
        ? null
        : new OwnQueue(
            reads, table.valueLines().stream().map(ValueLine::name).collect(Collectors.toSet()));
  }

  /** Whether its last WHERE outside brackets equates the key with that of the rows that it took. */
  private static boolean writesByKey(Tokens sql, Table table) {
    int where = sql.find(0, Set.of("where"));
    Tokens test = sql.slice(where + 1, sql.find(where, Set.of("returning")));
    int query = test.find(0, Set.of("("));
    Tokens taken = query < test.size() ? test.inside(query) : sql.inside(sql.find(0, Set.of("(")));
    Tokens shown = taken.slice(1, taken.find(0, Set.of("from")));
    String key = table.key().getFirst().name();
    return taken.is(0, "select")
        && taken.has("skip", "locked")
        && (shown.is(0, "*") ? shown.size() == 1 : shown.size() <= 3 && isKey(shown, table, key))
        && isKey(test.slice(0, query), table, key)
        && isKey(test.from(query + (query < test.size() ? taken.size() + 2 : 0)), table, "");
  }

  /** Whether it names that column, if any, and no other, and computes nothing. */
  private static boolean isKey(Tokens part, Table table, String key) {
    return (key.isEmpty()
            || IntStream.range(0, part.size()).anyMatch(i -> part.name(i).equals(key)))
        && IntStream.range(0, part.size())
            .allMatch(
                i ->
                    part.is(i, Token.Kind.SYMBOL)
                        ? part.isAny(i, BY_KEY)
                        : part.name(i).equals(key)
                            || part.isAny(i, Set.of("in", "any"))
                            || (part.is(i + 1, ".") && !table.hasColumn(part.name(i))));
  }
}
