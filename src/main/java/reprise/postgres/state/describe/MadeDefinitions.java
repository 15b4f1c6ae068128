package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reprise.postgres.connection.Database;

/**
 * What a capture's schema changes have defined, in terms that all versions share. The same command
 * can define something else on a new version, where a name may be a new built-in's or a keyword.
 *
 * @param objects by their names in words, a hash of their columns, flags and references
 * @param details the same for their rights, identities and built-ins. None before format 12.
 */
public record MadeDefinitions(Map<String, String> objects, Map<String, String> details) {
  private static final String IDENTITY = "attidentity::text";

  /** A replay turns an identity into a default. */
  private static final String IDENTITY_IN_A_REPLAY =
      """
      CASE WHEN NOT atthasdef THEN attidentity::text ELSE (
        SELECT CASE WHEN seq IN (TABLE reprise.strict_identities) THEN 'a' ELSE 'd' END
        FROM reprise.converted(attrelid) WHERE col = attname) END
      """;

  public MadeDefinitions {
    details = Objects.requireNonNullElse(details, Map.of());
  }

  /** Those that have been made or altered since a transaction. */
  public static MadeDefinitions since(long xid, Database database) {
    return read(database, "age(version) <= age('%d'::xid8::xid)".formatted(xid), IDENTITY);
  }

  private static MadeDefinitions read(Database database, String isNew, String identity) {
    String query = Database.script(MadeDefinitions.class, "made-definitions.sql");
    var objects = new TreeMap<String, String>();
    var details = new TreeMap<String, String>();
    for (List<String> row :
        database.rows(query.replace("{new}", isNew).replace("{identity}", identity))) {
      objects.put(row.get(0), row.get(1));
      details.put(row.get(0), row.get(2));
    }
    return new MadeDefinitions(objects, details);
  }

  /**
   * Those that another database has otherwise, or under another name. A command that did not run
   * there shows by itself.
   */
  public List<String> differencesIn(Database other) {
    if (objects.isEmpty()) {
      return List.of();
    }
    boolean replayed = !other.text("SELECT to_regclass('reprise.strict_identities')").isEmpty();
    MadeDefinitions found = read(other, "true", replayed ? IDENTITY_IN_A_REPLAY : IDENTITY);
    Set<String> others =
        found.objects.keySet().stream()
            .filter(it -> !objects.containsKey(it))
            .map(found::nameless)
            .collect(Collectors.toSet());
    return objects.keySet().stream()
        .filter(
            it ->
                found.objects.containsKey(it) ? differs(it, found) : others.contains(nameless(it)))
        .sorted()
        .toList();
  }

  private boolean differs(String name, MadeDefinitions other) {
    return !Objects.equals(objects.get(name), other.objects.get(name))
        || (details.containsKey(name) && !details.get(name).equals(other.details.get(name)));
  }

  /** An object and its hash, without the name that a server may have chosen. */
  private String nameless(String name) {
    return name.replaceFirst("^(the (index|constraint)) .*? of ", "$1 of ") + objects.get(name);
  }
}
