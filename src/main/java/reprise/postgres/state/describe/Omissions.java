package reprise.postgres.state.describe;

import java.util.List;
import reprise.postgres.connection.Database;

/** What decides results in a database, and no restore can copy. */
final class Omissions {
  private Omissions() {}

  /** Each in words. */
  static List<String> of(Database database) {
    return database.column(
        """
        WITH RECURSIVE calls (index, routine) AS (
          SELECT objid, refobjid FROM pg_depend JOIN pg_index ON indexrelid = objid AND indisvalid
          WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_proc'::regclass
          UNION
          SELECT index, callee.oid FROM calls JOIN pg_proc caller ON caller.oid = routine, LATERAL (
            SELECT oid FROM pg_proc WHERE oid >= 16384 AND proname = ANY (ARRAY(
              SELECT word[1]::name FROM regexp_matches(caller.prosrc, '(\\w+)"?\\s*[(]', 'g') AS m (w),
                LATERAL (VALUES (w), (ARRAY[lower(w[1])])) AS spelt (word)))
            UNION SELECT refobjid FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = routine AND refclassid = classid) AS callee)
        -- Only a new definition writes a routine's tie to its schema again.
        SELECT format('the entries of the index %s, which is older than the function %s', index::regclass,
          min(routine::regprocedure::text))
        FROM calls JOIN pg_class c ON c.oid = index AND relkind = 'i' AND relpersistence <> 't'
          JOIN pg_proc p ON p.oid = routine JOIN pg_language l ON l.oid = prolang
          JOIN pg_depend d ON classid = 'pg_proc'::regclass AND objid = routine
            AND refclassid = 'pg_namespace'::regclass
        WHERE lanname NOT IN ('c', 'internal') AND age(d.xmin) >= 0 AND CASE WHEN d.xmin = c.xmin
          THEN d.cmin::text::bigint > c.cmin::text::bigint ELSE age(d.xmin) < age(c.xmin) END
        GROUP BY index
        UNION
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
