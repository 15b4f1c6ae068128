package reprise.postgres.state.describe;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.Optional;
import reprise.postgres.connection.Database;

/**
 * The definitions that use an operator which their text cannot qualify, as {@code IS DISTINCT
 * FROM}, {@code NULLIF}, {@code USING} and {@code CASE x WHEN} do. Without its schema on the search
 * path they fail to parse, or take another operator, such as text's for citext.
 *
 * @param schemas by OID. They are empty where one has a lesser user's overload of a built-in
 *     operator or of a routine that it calls, which would then run with the rights of the
 *     definition's owner.
 */
public record HiddenOperators(Map<Long, String> schemas) {
  static final HiddenOperators NONE = new HiddenOperators(Map.of());

  public static HiddenOperators of(Database database) {
    return new HiddenOperators(
        database.rows(Database.script(HiddenOperators.class, "hidden-operators.sql")).stream()
            .collect(toMap(it -> Long.valueOf(it.getFirst()), it -> it.getLast())));
  }

  /** The search path that an object's definition needs, if it may be used. */
  public Optional<String> pathOf(long oid) {
    return Optional.ofNullable(schemas.get(oid))
        .filter(it -> !it.isEmpty())
        .map(it -> "pg_catalog," + it);
  }

  /** Whether its definition needs a search path that may not be used. */
  public boolean areLostIn(long oid) {
    return schemas.containsKey(oid) && pathOf(oid).isEmpty();
  }
}
