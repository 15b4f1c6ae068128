package reprise.postgres.proxy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import reprise.postgres.text.Tokens;

/**
 * The tables and functions that ran no user's code at a capture's start, and are not known to have
 * changed since. A gateway's workers share it.
 */
final class PlainNames {
  private static final Set<String> ROUTINES = Tokens.words("function aggregate routine");

  private final Set<String> trusted = ConcurrentHashMap.newKeySet();

  PlainNames(Set<String> tables) {
    trusted.addAll(tables);
    trusted.addAll(PlainQuery.FUNCTIONS);
  }

  boolean cover(PlainQuery query) {
    return trusted.containsAll(query.names());
  }

  /** Gives up every table that the statement names, and every function that it may define. */
  void distrust(Tokens sql) {
    boolean defines = sql.hasAny(ROUTINES);
    for (int i = 0; i < sql.size(); i++) {
      if (defines || !PlainQuery.FUNCTIONS.contains(sql.name(i))) {
        trusted.remove(sql.name(i));
      }
    }
  }
}
