package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import reprise.postgres.connection.Database;

/**
 * What a capture's schema changes have defined, in terms that all versions share. The same command
 * can define something else on a new version, where a name may be a new built-in's or a keyword.
 *
 * @param objects by their names in words, a hash of their columns, flags and references
 */
public record MadeDefinitions(Map<String, String> objects) {
  /** Those that have been made or altered since a transaction. */
  public static MadeDefinitions since(long xid, Database database) {
    return read(database, "age(version) <= age('%d'::xid8::xid)".formatted(xid));
  }

  private static MadeDefinitions read(Database database, String isNew) {
    String query = Database.script(MadeDefinitions.class, "made-definitions.sql");
    return new MadeDefinitions(new TreeMap<>(database.pairs(query.replace("{new}", isNew))));
  }

  /**
   * Those that another database has otherwise. A command that did not run there shows by itself.
   */
  public List<String> differencesIn(Database other) {
    Map<String, String> found = objects.isEmpty() ? Map.of() : read(other, "true").objects;
    return objects.keySet().stream()
        .filter(it -> found.containsKey(it) && !Objects.equals(objects.get(it), found.get(it)))
        .sorted()
        .toList();
  }
}
