package reprise.postgres.gateway.statement;

import java.util.List;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;

/** The statements that draw one key, and run no code that could read its sequence otherwise. */
public final class LoneDraw {
  private LoneDraw() {}

  /** Whether it is an ORM's call for a key. */
  public static boolean isAllOf(Tokens sql) {
    int end = sql.is(5, "as") ? 7 : 5;
    return sql.is(0, "select", "nextval", "(")
        && sql.is(4, ")")
        && sql.size() == end + (sql.is(end, ";") ? 1 : 0);
  }

  /** Whether it is that, or an INSERT of one listed row into a table with no trigger or rule. */
  static boolean isIn(Tokens sql, List<String> names, Hazards.Sequences sequences, Hints hints) {
    return isAllOf(sql)
        || (ListedRows.ofAnyLength(sql, sequences.serials()) != null
            && ListedRows.of(sql, sequences.serials()) == null
            && sequences.drawOnInsert().containsKey(sql.name(TableSequences.target(sql)))
            && names.stream().noneMatch(hints.changing()::contains));
  }
}
