package reprise.postgres.source;

import java.util.stream.Gatherers;
import reprise.postgres.ordering.Ledger;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;

/** Asks the server what became of the transaction IDs that no gateway explains. */
final class Bypass {
  private static final int BATCH = 50_000;

  private Bypass() {}

  /** How many of them committed, or are too old for the server to say. */
  static long count(ServerUrl url, Ledger ledger) {
    try (var database = new Database(url)) {
      return ledger
          .unexplained()
          .mapToObj(Long::toString)
          .gather(Gatherers.windowFixed(BATCH))
          .mapToLong(
              xids ->
                  database.number(
                      "SELECT count(*) FROM unnest(string_to_array(?, ',')::xid8[]) AS xid"
                          + " WHERE pg_xact_status(xid) IS DISTINCT FROM 'aborted'",
                      String.join(",", xids)))
          .sum();
    }
  }
}
