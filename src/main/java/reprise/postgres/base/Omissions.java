package reprise.postgres.base;

import java.util.List;
import reprise.postgres.server.Database;

/** What decides results in a database, and no restore can copy. */
final class Omissions {
  private Omissions() {}

  /** Each in words. */
  static List<String> of(Database database) {
    return database.column(
        """
        SELECT format('the invalid index %s, which turns duplicates away', indexrelid::regclass)
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE (indisunique OR indisexclusion) AND indisready AND NOT indisvalid AND relkind = 'i'
        UNION
        SELECT format('the disabled triggers of the constraint %I', conname)
        FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint
        WHERE tgisinternal AND contype <> 't' AND tgenabled NOT IN ('O', 'A')
        ORDER BY 1
        """);
  }
}
