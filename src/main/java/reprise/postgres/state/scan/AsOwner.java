package reprise.postgres.state.scan;

import java.util.Set;
import java.util.function.Function;
import reprise.postgres.connection.Database;

/**
 * Has the server plan and run a query as the owner of what it reads, so that any code which that
 * user slips in gains nothing. Code can undo a SET ROLE, but cannot leave a SECURITY DEFINER
 * function. A view lends the function the session's right to those rows alone. Both are temporary,
 * and rolled back. See journal/code-made-behind-the-snapshot.md.
 *
 * @param setUp keeps event triggers from firing, and may make further temporary objects
 * @param path as in {@link ScanSession}
 * @param xids gets the IDs that this uses up, those of subtransactions too
 */
public record AsOwner(String role, String setUp, String path, Set<Integer> xids) {
  /** Does what {@link ScanSession#open} does for other queries. */
  private static final String NARROW =
      "SELECT FROM pg_temp.reprise_rows LIMIT 0; SET search_path = pg_catalog;";

  /** In a select list the function streams its rows. In FROM it would spool them to disk. */
  private static final String CALL =
      "SELECT (r).* FROM (SELECT pg_temp.reprise_read() OFFSET 0) AS called (r)";

  private static final String XIDS =
      "SELECT transactionid FROM pg_locks WHERE locktype = 'transactionid' AND pid ="
          + " pg_backend_pid()";

  /**
   * The session must be in a transaction that may write.
   *
   * @param wide whether the query itself must be planned with every schema on the path
   * @param work takes a query of the same rows. Once that has begun, the session's settings may be
   *     the owner's choice, so it must send nothing more but FETCH.
   */
  <T> T run(Database database, String query, boolean wide, Function<String, T> work) {
    database.forgoNamedStatements();
    database.execute(
        """
        SAVEPOINT as_owner;
        %4$s;
        SET LOCAL check_function_bodies = off;
        CREATE TEMP VIEW reprise_rows AS %1$s;
        GRANT SELECT ON pg_temp.reprise_rows TO %2$s;
        CREATE FUNCTION pg_temp.reprise_read() RETURNS SETOF pg_temp.reprise_rows
          SECURITY DEFINER LANGUAGE sql AS '%3$s TABLE pg_temp.reprise_rows';
        ALTER FUNCTION pg_temp.reprise_read() OWNER TO %2$s;
        SET LOCAL transaction_read_only = on
        """
            .formatted(query, Database.quote(role), wide ? "" : NARROW, setUp));
    database.column(XIDS).forEach(xid -> xids.add(Integer.parseUnsignedInt(xid)));
    database.execute(ScanSession.widening(path));
    T result = work.apply(CALL);
    database.execute("ROLLBACK TO as_owner; RELEASE as_owner");
    return result;
  }
}
