package reprise.postgres.gateway.record;

import reprise.pgwire.Frame;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.sql.text.Sql;

/** The later statements of a Query, as a Query that goes on in the earlier ones' transaction. */
final class RestOfAQuery {
  /**
   * Keeps it a query of several statements. From PostgreSQL 18 on, a single one would leave the
   * pipeline's implicit block open.
   */
  private static final String LEAD = "SHOW server_version;";

  final OutgoingMessage piece;
  private boolean led;

  /** {@code offset} counts the characters of the earlier statements. */
  RestOfAQuery(Sql rest, int offset) {
    piece =
        new OutgoingMessage(
            new Sql(LEAD + rest.text(), rest.foreign()).query(),
            OutgoingMessage.Audience.CLIENT,
            offset - LEAD.length(),
            false);
  }

  /** Takes each reply in its order. */
  boolean isTheClients(Frame reply) {
    boolean own = !led && "TDC".indexOf(reply.type()) >= 0;
    led |= reply.type() == 'C';
    return !own;
  }
}
