package reprise.postgres.gateway.statement;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Tokens;

/**
 * The serial sequences of all tables that have the name of a statement's target. Only the server
 * knows which table that is, so a probe picks its sequences.
 *
 * @param table as the statement spells it
 * @param byTable in the form {@code ,table:sequence sequence,table:sequence}, by their OIDs
 * @param bounded those whose earlier positions it needs, since it may draw several values
 */
public record TableSequences(String table, String byTable, Set<Long> bounded) {
  /** The index of the name of the table that a statement begins by writing to, or -1. */
  static int target(Tokens sql) {
    int first =
        sql.is(0, "insert", "into") || sql.is(0, "delete", "from")
            ? 2
            : sql.is(0, "update") ? 1 : -1;
    int name = first + (sql.is(first + 1, ".") ? 2 : 0);
    boolean plain =
        !sql.name(first).isEmpty()
            && !sql.name(name).isEmpty()
            && !sql.is(first, "only")
            && !sql.is(name + 1, ".");
    return plain && spelling(sql, name).chars().allMatch(c -> c < 0x80) ? name : -1;
  }

  /** For a probe of their positions. */
  static @Nullable TableSequences of(Tokens sql, List<Hazards.Serial> serials) {
    return serials.isEmpty()
        ? null
        : new TableSequences(spelling(sql, target(sql)), byTable(serials, _ -> true, ""), Set.of());
  }

  /** For counting draws. Each table also has {@link Hazards#NO_NAMESAKE}. */
  static TableSequences of(Tokens sql, List<Hazards.Serial> serials, Set<Long> picked) {
    boolean many =
        sql.is(0, "insert")
            ? sql.has("select") || sql.has("table") || sql.has(")", ",", "(")
            : sql.has("default");
    return new TableSequences(
        spelling(sql, target(sql)),
        byTable(serials, picked::contains, " " + Hazards.NO_NAMESAKE),
        many ? picked : Set.of());
  }

  private static String spelling(Tokens sql, int name) {
    return (sql.is(name - 1, ".") ? sql.get(name - 2).text() + "." : "") + sql.get(name).text();
  }

  private static String byTable(List<Hazards.Serial> serials, LongPredicate picked, String first) {
    var lists = new TreeMap<Long, String>();
    for (Hazards.Serial serial : serials) {
      String own = picked.test(serial.sequence()) ? " " + serial.sequence() : "";
      lists.put(serial.table(), lists.getOrDefault(serial.table(), first) + own);
    }
    var text = new StringBuilder();
    lists.forEach((table, list) -> text.append(',').append(table).append(':').append(list.strip()));
    return text.toString();
  }
}
