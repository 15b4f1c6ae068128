package reprise.postgres.replay.prepare;

import java.util.ArrayList;
import java.util.List;
import reprise.postgres.connection.Database;

/** An identity cannot be told what to give, so it becomes a default on a sequence like its own. */
final class Identities {
  private Identities() {}

  /** One whose sequence production lacks has nothing to give back, and stays as it is. */
  static void convert(Database database, ReplacedValues replaced) {
    for (List<String> identity :
        database.rows(
            """
            SELECT seqrelid, format('ALTER TABLE %s ALTER %I DROP IDENTITY', attrelid::regclass, attname)
            FROM pg_depend JOIN pg_sequence ON seqrelid = objid
              JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
            WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i'
            """)) {
      long sequence = Long.parseLong(identity.getFirst());
      String name = database.text("SELECT ?::bigint::regclass", sequence);
      if (!replaced.hasValuesOf(name)) {
        continue;
      }
      List<List<String>> sharers = sharers(database, sequence);
      var steps = new ArrayList<String>();
      sharers.forEach(sharer -> steps.add(sharer.get(0)));
      steps.add(identity.get(1));
      steps.addAll(replacement(database, sequence));
      steps.add(
          database.text(
              "SELECT format('SELECT setval(%L, %s, %L)', ?, last_value, is_called) FROM " + name,
              name));
      sharers.forEach(sharer -> steps.add(sharer.get(1)));
      List<String> grants = grants(database, sequence);
      steps.forEach(database::execute);
      revokeAll(database, name);
      grants.forEach(database::execute);
    }
  }

  /** For each other default that draws from the sequence, what drops it and what sets it again. */
  private static List<List<String>> sharers(Database database, long sequence) {
    return database.rows(
        """
        SELECT DISTINCT alter_column || ' DROP DEFAULT',
          alter_column || ' SET DEFAULT ' || pg_get_expr(adbin, adrelid)
        FROM pg_depend JOIN pg_attrdef d ON d.oid = objid
          JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum,
          format('ALTER TABLE ONLY %s ALTER %I', adrelid::regclass, attname) AS alter_column
        WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = ?
        """,
        sequence);
  }

  /** From version 17 on, partitions share their parent's identity. Heirs never do. */
  private static List<String> replacement(Database database, long sequence) {
    return database.column(
        """
        SELECT format('CREATE SEQUENCE %1$s AS %2$s INCREMENT %3$s MINVALUE %4$s MAXVALUE %5$s'
            ' START %6$s CACHE %7$s %8$s; ALTER SEQUENCE %1$s OWNER TO %9$s;'
            ' ALTER SEQUENCE %1$s OWNED BY %10$s.%11$I;',
            seqrelid::regclass, seqtypid::regtype, seqincrement, seqmin, seqmax, seqstart, seqcache,
            CASE WHEN seqcycle THEN 'CYCLE' END, relowner::regrole, attrelid::regclass, attname)
          || (SELECT string_agg(format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT'
                ' reprise.nextval(%L, true)', part.attrelid::regclass, a.attname, seqrelid::regclass), ';')
              FROM pg_attribute part WHERE part.attname = a.attname AND part.attidentity <> ''
                AND (part.attrelid = a.attrelid
                  OR part.attrelid IN (SELECT relid FROM pg_partition_tree(a.attrelid))
                    AND current_setting('server_version_num')::int >= 170000))
        FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
          JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'i'
          JOIN pg_attribute a ON attrelid = refobjid AND attnum = refobjsubid
        WHERE seqrelid = ?
        """,
        sequence);
  }

  private static List<String> grants(Database database, long sequence) {
    return database.column(
        """
        SELECT format('GRANT %s ON SEQUENCE %s TO %s %s', privilege_type, oid::regclass,
          coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
          CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
        FROM pg_class, aclexplode(coalesce(relacl, acldefault('s', relowner))) WHERE oid = ?
        """,
        sequence);
  }

  /** Takes back what default privileges gave. */
  private static void revokeAll(Database database, String sequence) {
    database
        .column(
            """
            SELECT DISTINCT format('REVOKE ALL ON SEQUENCE %s FROM %s', oid::regclass,
              coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
            FROM pg_class, aclexplode(relacl) WHERE oid = ?::regclass
            """,
            sequence)
        .forEach(database::execute);
  }
}
