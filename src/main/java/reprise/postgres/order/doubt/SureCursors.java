package reprise.postgres.order.doubt;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * The cursors of a session's transaction that give production's rows in a replay, in their order.
 */
public final class SureCursors {
  private final Set<String> sure = new HashSet<>(0);

  void beginTransaction() {
    sure.clear();
  }

  /**
   * Takes the transaction's next statement. {@code doubted} is true if it may come out otherwise.
   */
  public void follow(Action action, boolean doubted) {
    Tokens sql = action.footprint.effects.command();
    if (sql.is(0, "declare")
        && !doubted
        && !action.failed()
        && action.footprint.effects.hasFixedRows()) {
      sure.add(sql.name(1));
    } else if (action.verb == Verb.ROLLBACK_TO || sql.is(0, "close", "all")) {
      sure.clear();
    } else if (sql.is(0, "close") || sql.is(0, "declare")) {
      sure.remove(sql.name(1));
    }
  }

  boolean isSureFetch(Action action) {
    Tokens sql = action.footprint.effects.command();
    return sql.is(0, "fetch") && !action.failed() && sure.contains(sql.lastName());
  }
}
