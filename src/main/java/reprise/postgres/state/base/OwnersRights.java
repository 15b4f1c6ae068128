package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.SearchPaths;

/**
 * Has the database's code run as its owners while rows are loaded and checked. The server then
 * allows it no change of role, which it would after a {@code SET ROLE}.
 */
public final class OwnersRights {
  private static final String LESSER = "NOT pg_has_role(%s, current_user, 'MEMBER')";

  /** Any other SQL function can be in an index only while it is inlined, and so is never called. */
  private static final String INVOKERS =
      """
      SELECT p.oid::regprocedure FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND prokind = 'f' AND NOT prosecdef AND lanname NOT IN ('c', 'internal')
        AND (lanname <> 'sql' OR provolatile = 'i') AND pg_has_role(proowner, 'USAGE') AND
      """
          + LESSER.formatted("proowner");

  private final Database database;
  private final List<String> lent = new ArrayList<>();

  public OwnersRights(Database database) {
    this.database = database;
  }

  public void lend() {
    List<String> functions = database.column(INVOKERS);
    database.execute(SearchPaths.alter(functions, "SECURITY DEFINER"));
    lent.addAll(functions);
  }

  public void takeBack() {
    database.execute(SearchPaths.alter(lent, "SECURITY INVOKER"));
  }

  /** Runs a command as that role. */
  public static void execute(Database database, String role, String command) {
    if (database.text("SELECT " + LESSER.formatted("?::name"), role).equals("f")) {
      database.execute(command);
      return;
    }
    database.execute(
        """
        CREATE PROCEDURE pg_temp.as_owner() LANGUAGE sql SECURITY DEFINER AS %s;
        ALTER PROCEDURE pg_temp.as_owner() OWNER TO %s;
        CALL pg_temp.as_owner(); SET search_path = pg_catalog; DISCARD TEMP
        """
            .formatted(Database.literal(command), Database.quote(role)));
  }
}
