package reprise.postgres.state.describe;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.connection.Database;

/**
 * All of a database's objects, hashed so that a restore of it has them alike. {@link
 * CatalogColumns} says what counts. Reading it locks none of them.
 *
 * @param version the server's major version
 * @param objects by their names in words, each an {@link Entry}. Of those that the server came
 *     with, it has only the edited ones.
 */
public record Fingerprint(int version, Map<String, String> objects) {
  /** The last of initdb's transactions that fill pg_catalog. */
  public static final String INITDB =
      "(SELECT max(xmin::text::bigint) FROM pg_init_privs WHERE privtype = 'i')";

  /** The server's own text search configurations, which all come with 19 kinds of token. */
  public static final String EDITED_CONFIGURATIONS =
      """
      SELECT c.oid FROM pg_ts_config c LEFT JOIN pg_ts_config_map m ON mapcfg = c.oid WHERE c.oid < 16384
      GROUP BY 1 HAVING count(m.xmin) <> 19 OR max(m.xmin::text::bigint) >
      """
          + INITDB;

  private static final String BUILT_IN = "built-in";
  private static final String REPLACED = "*";

  /**
   * @param exact compares within a major version
   * @param portable compares across them
   * @param version changes with any change to it in one database, even one that is undone
   * @param origin its extension and that one's version, {@link #BUILT_IN}, or empty
   */
  private record Entry(String exact, String portable, String version, String origin) {
    static Entry parse(String text) {
      String[] parts = text.split(" ", 4);
      return new Entry(parts[0], parts[1], parts[2], parts[3]);
    }

    boolean isOfAnExtension() {
      return !origin.isEmpty() && !origin.equals(BUILT_IN);
    }
  }

  public static Fingerprint of(Database database) {
    return read(database, false, "0");
  }

  private static Fingerprint read(Database database, boolean allBuiltIn, String replaced) {
    List<CatalogColumns> catalogs = CatalogColumns.all(database);
    String query =
        Database.script(Fingerprint.class, "fingerprint.sql")
            .replace(
                "{other objects}",
                catalogs.stream()
                    .flatMap(it -> it.objects().stream())
                    .map(it -> "UNION ALL " + it)
                    .collect(joining("\n")))
            .replace(
                "{rows}",
                catalogs.stream().map(CatalogColumns::rows).collect(joining("\nUNION ALL ")))
            .replace("{replaced}", replaced)
            .replace("{all built-in}", Boolean.toString(allBuiltIn))
            .replace("{initdb}", INITDB)
            .replace("{edited configurations}", EDITED_CONFIGURATIONS);
    var objects = new TreeMap<String, String>();
    database
        .rows(query)
        .forEach(row -> objects.put(row.getFirst(), String.join(" ", row.subList(1, 5))));
    return new Fingerprint((int) database.number("SHOW server_version_num") / 10_000, objects);
  }

  /**
   * The objects that a restore lacks, has otherwise, or has besides. An extension's count only on
   * the same versions of it and of the server, since another is a change under test.
   *
   * @param replaced the query of the routines that the restore has replaced on purpose
   */
  public List<String> differencesIn(Database restore, String replaced) {
    Fingerprint copy = read(restore, true, replaced);
    boolean sameVersion = version == copy.version;
    Set<String> extensions = Set.copyOf(DatabaseProperties.extensionsOf(restore));
    var differing = new TreeSet<String>();
    objects.forEach(
        (name, text) -> {
          Entry wanted = Entry.parse(text);
          if (wanted.isOfAnExtension() && !(sameVersion && extensions.contains(wanted.origin))) {
            return;
          }
          String found = copy.objects.get(name);
          if (found == null || !agree(wanted, Entry.parse(found), sameVersion)) {
            differing.add(name);
          }
        });
    copy.objects.forEach(
        (name, text) -> {
          if (sameVersion && !objects.containsKey(name) && Entry.parse(text).origin.isEmpty()) {
            differing.add(name);
          }
        });
    return List.copyOf(differing);
  }

  private static boolean agree(Entry wanted, Entry found, boolean sameVersion) {
    return found.exact.equals(REPLACED)
        || (sameVersion
            ? wanted.exact.equals(found.exact)
            : wanted.portable.equals(found.portable));
  }

  /** What became of one database's objects. */
  public record Change(Fingerprint before, Fingerprint after) {
    /** A replay alters these itself, and {@link CatalogVersions} tells their aspects apart. */
    private static final Pattern RELATION =
        Pattern.compile(
            "the (table|sequence|index|constraint|trigger|rule|policy) (?!.* of the type )");

    /** The first object that changed here as it did not in the other. */
    public Optional<String> beyond(Change other) {
      return Stream.concat(before.objects.keySet().stream(), after.objects.keySet().stream())
          .filter(it -> changes(it) && (other.changes(it) ? strays(it, other) : counts(it)))
          .min(Comparator.naturalOrder());
    }

    private boolean changes(String object) {
      return !Objects.equals(before.objects.get(object), after.objects.get(object));
    }

    /** A new relation may be one that the other had for a while, unless it can hide a namesake. */
    private boolean counts(String object) {
      boolean isNew = !before.objects.containsKey(object);
      if (!RELATION.matcher(object).lookingAt()) {
        return isNew || !object.matches("(?s)the (routine|schema) .*");
      }
      return isNew
          && object.startsWith("the table ")
          && before.objects.keySet().stream().anyMatch(it -> bare(it).equals(bare(object)));
    }

    /** Whether it began as in the other, and is now as at neither of that one's ends. */
    private boolean strays(String object, Change other) {
      String now = after.portable(object);
      return !RELATION.matcher(object).lookingAt()
          && before.portable(object).equals(other.before.portable(object))
          && !now.equals(other.before.portable(object))
          && !now.equals(other.after.portable(object));
    }

    private static String bare(String object) {
      return object.replaceFirst("^the table [^.]*", "");
    }
  }

  private String portable(String object) {
    return Optional.ofNullable(objects.get(object)).map(it -> Entry.parse(it).portable).orElse("");
  }
}
