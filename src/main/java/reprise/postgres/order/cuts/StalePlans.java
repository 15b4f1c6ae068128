package reprise.postgres.order.cuts;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/**
 * One session's prepared statements. A slice prepares them anew in its cut's schema, where one may
 * fail, or no longer fail as it did in production.
 */
final class StalePlans {
  private static final String OTHER_RESULT_TYPE = "0A000";
  private static final Pattern OF_ANALYSIS = Pattern.compile("0A000|3F000|42...");

  /** The places of those that a PREPARE in the capture has made. */
  private final Map<String, Long> prepared = new HashMap<>(0);

  /**
   * Takes each statement. It gives where the one was prepared that it needs just as it was then, or
   * else {@link Long#MAX_VALUE}.
   *
   * @param oldest a place before which the session prepared nothing
   */
  long follow(Action action, long place, long oldest) {
    if (action.failed()) {
      String state = action.call.outcome.sqlState();
      if (!OF_ANALYSIS.matcher(state).matches()) {
        return Long.MAX_VALUE;
      }
      Tokens sql = Tokens.of(action.call.statement.text());
      int execute = sql.find(0, Set.of("execute"));
      if (execute < sql.size()) {
        return prepared.getOrDefault(sql.name(execute + 1), oldest);
      }
      return state.equals(OTHER_RESULT_TYPE) && action.call.is(Exchange.Flag.PREPARED)
          ? oldest
          : Long.MAX_VALUE;
    }
    Tokens sql = action.footprint.effects.command();
    if (sql.is(0, "prepare")) {
      prepared.put(sql.name(1), place);
    } else if (sql.is(0, "deallocate")) {
      Long since = prepared.remove(SessionChanges.deallocated(sql));
      return since == null ? Long.MAX_VALUE : since;
    }
    return Long.MAX_VALUE;
  }
}
