package reprise.postgres.gateway.record;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import reprise.pgwire.Frontend;
import reprise.postgres.sql.text.Tokens;

/**
 * A session's latest names from DECLARE and PREPARE. A replay repeats no message that closes one.
 */
final class SqlMadeNames {
  private static final int MOST = 256;

  private final SequencedSet<Frontend.Close> made = new LinkedHashSet<>(0);

  void follow(Tokens sql) {
    if (sql.is(0, "declare") || sql.is(0, "prepare")) {
      made.addLast(new Frontend.Close(sql.is(0, "declare"), sql.name(1)));
      if (made.size() > MOST) {
        made.removeFirst();
      }
    } else if (sql.is(0, "close") || sql.is(0, "deallocate")) {
      made.remove(new Frontend.Close(sql.is(0, "close"), sql.name(sql.is(1, "prepare") ? 2 : 1)));
    }
  }

  boolean has(Frontend.Close close) {
    return !close.name().isEmpty() && made.contains(close);
  }
}
