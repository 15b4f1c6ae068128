package reprise.postgres.state.advance;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.SchemaOutline;

/**
 * As much of an adopted clone's definitions as still shows a change to them after pg_upgrade.
 *
 * @param access its owners, rights, rules and whom policies hold, or null from an earlier release
 */
record UpgradedClone(SchemaOutline outline, Catalog catalog, @Nullable Set<String> access) {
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
        UNION ALL SELECT format('%s.%s(%s)', nspname, proname, proargtypes), proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc p JOIN spaces n ON n.oid = pronamespace WHERE (p.tableoid, p.oid) NOT IN (TABLE members)
          AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'i')
        UNION ALL SELECT nspname, nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM spaces
        WHERE ('pg_namespace'::regclass, oid) NOT IN (TABLE members)
      )
      SELECT concat_ws(' ', name, grantee, privilege_type, is_grantable), '' FROM objects, aclexplode(nullif(acl, '{}'))
      WHERE privilege_type <> 'MAINTAIN' AND NOT (name = 'public' AND grantee = owner)
      UNION SELECT name || ' of ' || owner, '' FROM objects WHERE acl IS NOT NULL AND name <> 'public'
      UNION SELECT concat_ws(' ', name, polname, polcmd, polpermissive, ARRAY(SELECT unnest(polroles) ORDER BY 1)), ''
      FROM pg_policy JOIN relations r ON r.oid = polrelid
      UNION SELECT concat_ws(' ', name, ev_enabled), pg_get_ruledef(w.oid)
      FROM pg_rewrite w JOIN relations r ON r.oid = ev_class WHERE ev_type <> '1'
      """;

  /** The commands that keep them in the clone. */
  static String keeping(Database clone) {
    var now = new UpgradedClone(SchemaOutline.of(clone), Catalog.read(clone), accessOf(clone));
    return """
    CREATE TABLE IF NOT EXISTS reprise.base_outline (definitions text);
    TRUNCATE reprise.base_outline; INSERT INTO reprise.base_outline VALUES (%s);
    """
        .formatted(Database.literal(Json.MAPPER.writeValueAsString(now)));
  }

  /** An earlier release kept none, and then it cannot tell. */
  static boolean hasChanged(Database clone) {
    if (clone.text("SELECT to_regclass('reprise.base_outline')").isEmpty()) {
      return false;
    }
    var kept = Json.MAPPER.readValue(clone.text("TABLE reprise.base_outline"), UpgradedClone.class);
    return !kept.outline.differences(kept.outline.ofCopy(clone), true).isEmpty()
        || ReprintedDefinitions.difference(kept.catalog, clone).isPresent()
        || (kept.access != null && !kept.access.equals(accessOf(clone)));
  }

  private static Set<String> accessOf(Database clone) {
    return clone.rows(ACCESS).stream()
        .map(row -> row.getFirst() + " " + ReprintedDefinitions.essence(row.getLast()))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
