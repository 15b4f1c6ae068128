package reprise.postgres.order.doubt;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.Cursors;
import reprise.postgres.sql.text.Tokens;

/** The cursors that a session has held since before the start, and that a replay lacks. */
final class EarlierCursors {
  private final Set<String> open;

  EarlierCursors(List<String> names) {
    open = new HashSet<>(names);
  }

  /** Takes the session's next statement, and says whether it may use one. Code may use any. */
  boolean follow(Action action) {
    if (open.isEmpty()) {
      return false;
    }
    Effects effects = action.footprint.effects;
    Tokens sql = effects.command();
    boolean named = open.contains(cursorOf(sql));
    if (!action.failed()) {
      if (sql.is(0, "close", "all") || sql.is(0, "discard", "all")) {
        open.clear();
      } else if (sql.is(0, "close")) {
        open.remove(sql.name(1));
      }
    }
    return named || Cursors.mayBeUsedByCode(sql, effects);
  }

  private static String cursorOf(Tokens sql) {
    if (Cursors.isFetch(sql)) {
      return sql.lastName();
    }
    if (sql.is(0, "close") || sql.is(0, "declare")) {
      return sql.name(1);
    }
    int where = sql.find(0, Set.of("where"));
    return sql.is(where, "where", "current", "of") ? sql.name(where + 3) : "";
  }
}
