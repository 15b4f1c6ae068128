package reprise.postgres.source;

import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import reprise.postgres.base.Digests;
import reprise.postgres.ordering.Ledger;
import reprise.postgres.server.Database;

/** Finds writes that passed no gateway, from the transaction IDs that no gateway explains. */
final class Bypass {
  private static final int BATCH = 50_000;

  private Bypass() {}

  /**
   * The cause of a gap, if there is one. The server's own chores account for some IDs, unless a row
   * shows that one of those was a client's.
   */
  static Optional<String> find(Database database, Ledger ledger, long chores) {
    long allowed = Math.max(chores, 0) + ledger.allowance();
    List<String> committed =
        ledger
            .unexplained()
            .mapToObj(Long::toString)
            .gather(Gatherers.windowFixed(BATCH))
            .flatMap(xids -> notAborted(database, xids).stream())
            .limit(allowed + 1)
            .toList();
    if (committed.isEmpty()) {
      return Optional.empty();
    }
    String wrote =
        " WHERE xmin::text::bigint IN (SELECT xid % 4294967296 FROM unnest(string_to_array(?,"
            + " ',')::bigint[]) AS xid) LIMIT 1";
    for (List<String> table : Digests.tables(database)) {
      if (!database
          .rows("SELECT FROM " + table.get(1) + table.get(0) + wrote, String.join(",", committed))
          .isEmpty()) {
        return Optional.of("a transaction wrote to " + table.get(0) + " without passing a gateway");
      }
    }
    return committed.size() <= allowed
        ? Optional.empty()
        : Optional.of(
            "a transaction wrote to the server, in this or another database, without passing a"
                + " gateway");
  }

  private static List<String> notAborted(Database database, List<String> xids) {
    return database.column(
        "SELECT xid FROM unnest(string_to_array(?, ',')::xid8[]) AS xid"
            + " WHERE pg_xact_status(xid) IS DISTINCT FROM 'aborted'",
        String.join(",", xids));
  }
}
