package reprise.postgres.state.advance;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.connection.Database;

/** A database's owners, rights and rules, and whom its policies hold, as pg_upgrade keeps them. */
public final class AccessRules {
  /**
   * An owner's own rights grow with the versions, and 17 gives MAINTAIN to whoever had them all.
   */
  private static final String ACCESS =
      """
      WITH spaces AS (
        SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|(reprise|information_schema)$)'
      ), members AS (
        SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
      ), relations AS (
        SELECT c.*, nspname || '.' || relname AS name FROM pg_class c JOIN spaces n ON n.oid = relnamespace
        WHERE relkind NOT IN ('i', 'I', 'c') AND (c.tableoid, c.oid) NOT IN (TABLE members)
      ), objects (name, owner, acl) AS (
        SELECT name, relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) FROM relations
        UNION ALL SELECT name || '.' || attname, relowner, attacl FROM relations r JOIN pg_attribute ON attrelid = r.oid WHERE NOT attisdropped
        UNION ALL SELECT format('%s.%s(%s)', nspname, proname, {arguments}), proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc p JOIN spaces n ON n.oid = pronamespace WHERE (p.tableoid, p.oid) NOT IN (TABLE members)
          AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'i')
        UNION ALL SELECT nspname, nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM spaces
        WHERE ('pg_namespace'::regclass, oid) NOT IN (TABLE members)
      )
      SELECT concat_ws(' ', name, grantee, privilege_type, is_grantable), '' FROM objects, aclexplode(nullif(acl, '{}'))
      WHERE privilege_type <> 'MAINTAIN' AND NOT (name = 'public' AND grantee = owner)
      UNION SELECT concat(name, ' of ', owner), '' FROM objects WHERE acl IS NOT NULL AND name <> 'public'
      UNION SELECT concat_ws(' ', name, polname, polcmd, polpermissive, ARRAY(SELECT unnest(polroles) ORDER BY 1)), ''
      FROM pg_policy JOIN relations r ON r.oid = polrelid
      UNION SELECT concat_ws(' ', name, ev_enabled), pg_get_ruledef(w.oid)
      FROM pg_rewrite w JOIN relations r ON r.oid = ev_class WHERE ev_type <> '1'
      """;

  /** The OIDs of information_schema's types differ between versions. */
  private static final String TYPE_NAMES =
      """
      ARRAY(SELECT typname FROM unnest(proargtypes) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid) ORDER BY place)
      """;

  private AccessRules() {}

  /** Each begins with its object's name. Clones that earlier releases adopted name no types. */
  static Set<String> of(Database database, boolean namesTypes) {
    String arguments = namesTypes ? TYPE_NAMES : "proargtypes";
    return database.rows(ACCESS.replace("{arguments}", arguments)).stream()
        .map(row -> row.getFirst() + " " + ReprintedDefinitions.essence(row.getLast()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** A hash for each name, since a rule may have a password. */
  public static Map<String, String> hashesOf(Database database) {
    var hashes = new TreeMap<String, String>();
    of(database, true).forEach(it -> hashes.merge(it.split("[ (]", 2)[0], it, String::concat));
    hashes.replaceAll((_, all) -> Templates.hash(all));
    return hashes;
  }

  /** In words, the first that is not as production had it. */
  static Optional<String> difference(Map<String, String> production, Database clone) {
    Map<String, String> cloned = hashesOf(clone);
    return Stream.concat(production.keySet().stream(), cloned.keySet().stream())
        .filter(name -> !Objects.equals(production.get(name), cloned.get(name)))
        .findFirst()
        .map(name -> "the access to " + name);
  }
}
