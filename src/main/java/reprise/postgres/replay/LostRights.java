package reprise.postgres.replay;

import static java.util.stream.Collectors.toMap;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reprise.postgres.base.Definitions;
import reprise.postgres.base.Definitions.Definition;
import reprise.postgres.server.Database;
import reprise.postgres.text.NamedRoles;

/** Finds a right that was revoked during a run, and that none of its requests can have revoked. */
final class LostRights {
  /** An object that is made again, or gets another owner, has another key. */
  private static final String RIGHTS =
      """
      SELECT concat_ws(' ', 'rights', kind, object, part, owner), format('a right on the %s %s', kind, name),
        array_to_string(ARRAY(
          SELECT privilege_type || ' ' || CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END
          FROM aclexplode(nullif(acl, '{}')) WHERE pg_get_userbyid(grantee) <> session_user), chr(31))
      FROM (
        SELECT CASE relkind WHEN 'S' THEN 'sequence' ELSE 'table' END, oid, 0, relname, relnamespace, relowner,
          coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
        FROM pg_class WHERE relkind NOT IN ('i', 'I', 'c')
        UNION ALL
        SELECT 'table', c.oid, attnum, relname, relnamespace, relowner, attacl
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE NOT attisdropped AND attnum > 0 AND (attacl IS NOT NULL OR ?::boolean)
        UNION ALL
        SELECT 'routine', oid, 0, proname, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc
        UNION ALL
        SELECT 'schema', oid, 0, nspname, oid, nspowner, coalesce(nspacl, acldefault('n', nspowner))
        FROM pg_namespace
      ) AS objects (kind, object, part, name, space, owner, acl)
      WHERE space IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|(reprise|information_schema)$)')
      ORDER BY 2
      """;

  /** A REVOKE with one of these words may reach a role that it does not name. */
  private static final Set<String> VAGUE =
      Set.of("current_user", "current_role", "session_user", "cascade", NamedRoles.REVOKE);

  private LostRights() {}

  /** To be kept as a run begins. */
  static List<Definition> outlinesOf(Database database) {
    return database.rows(RIGHTS, "false").stream()
        .map(row -> new Definition(LeftAlone.KIND, row.get(0), "", row.get(2)))
        .toList();
  }

  /** The first, in words. {@code named} are the roles that the capture's statements name. */
  static Optional<String> in(
      Database database, Definitions begun, Definitions now, Set<String> named) {
    Map<String, String> before =
        begun.only(LeftAlone.KIND).all().stream()
            .collect(toMap(Definition::id, Definition::text, (first, _) -> first));
    if (before.isEmpty() || !Collections.disjoint(named, VAGUE)) {
      return Optional.empty();
    }
    return database.rows(RIGHTS, "true").stream()
        .filter(row -> anyLost(before.getOrDefault(row.get(0), ""), row.get(2), named))
        .map(row -> row.get(1))
        .findFirst()
        .filter(_ -> !mayRevoke(begun) && !mayRevoke(now));
  }

  private static boolean anyLost(String before, String after, Set<String> named) {
    List<String> left = items(after);
    return items(before).stream()
        .anyMatch(it -> !left.contains(it) && !named.contains(it.substring(it.indexOf(' ') + 1)));
  }

  private static boolean mayRevoke(Definitions code) {
    return code.only("routine").all().stream().map(Definition::text).anyMatch(NamedRoles::revokes);
  }

  private static List<String> items(String joined) {
    return joined.isEmpty() ? List.of() : List.of(joined.split("\u001F", -1));
  }
}
