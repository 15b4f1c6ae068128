package reprise.postgres.state.describe;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import reprise.postgres.connection.Database;

/**
 * Transactions that did nothing on production, and committed or rolled back at random. Only a
 * physical copy from after them has that pattern, even after pg_upgrade. One commit would prove
 * nothing, since a promoted copy gives the IDs that it lacks to its own transactions.
 */
public record XidSignature(List<Long> committed, List<Long> aborted) {
  private static final int PAIRS = 16;

  /** It ends with a commit, at which a recovery can stop. */
  public static XidSignature write(Database production) {
    var signature = new XidSignature(new ArrayList<>(), new ArrayList<>());
    for (int pair = 0; pair < PAIRS; pair++) {
      boolean first = ThreadLocalRandom.current().nextBoolean();
      signature.add(production, first);
      signature.add(production, !first);
    }
    signature.add(production, true);
    return signature;
  }

  public boolean isIn(Database clone) {
    return statuses(clone, committed).stream().allMatch("committed"::equals)
        && statuses(clone, aborted).stream().allMatch("aborted"::equals);
  }

  /** A copy that has the signature has given no ID up to this to a transaction of its own. */
  public long lastXid() {
    return committed.getLast();
  }

  /** Each is empty if the server has yet to give out that ID, or has forgotten it. */
  public static List<String> statuses(Database server, List<Long> xids) {
    return server.column(
        """
        SELECT CASE WHEN xid < (SELECT pg_snapshot_xmax(pg_current_snapshot())) THEN pg_xact_status(xid) END
        FROM unnest(?::bigint[]::text[]::xid8[]) WITH ORDINALITY AS given (xid, place) ORDER BY place
        """,
        xids.stream().mapToLong(Long::longValue).toArray());
  }

  private void add(Database production, boolean commit) {
    production.execute("BEGIN");
    (commit ? committed : aborted).add(production.number("SELECT pg_current_xact_id()"));
    production.execute(commit ? "COMMIT" : "ROLLBACK");
  }
}
