package reprise.postgres.state.describe;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.postgres.connection.Database;

/**
 * The versions of a database's definitions and rights. They mean something only beside others from
 * the same database.
 *
 * @param objects by their names in words, a hash for each aspect, such as a table's defaults
 */
public record CatalogVersions(Map<String, String> objects) {
  private static final int OWN_ROW = 0;
  private static final int INDEXES = 5;
  private static final String SCRIPT =
      Database.script(CatalogVersions.class, "catalog-versions.sql");

  public static CatalogVersions of(Database database) {
    var objects = new TreeMap<String, String>();
    database.rows(SCRIPT).forEach(row -> objects.put(row.get(0), row.get(1)));
    return new CatalogVersions(objects);
  }

  /** What became of one database's objects. */
  public record Change(CatalogVersions before, CatalogVersions after) {
    /** The first object that changed here in an aspect which stayed as it was in the other. */
    public Optional<String> beyond(Change other) {
      return before.objects.keySet().stream()
          .filter(other.before.objects::containsKey)
          .filter(object -> !other.aspectsOf(object).containsAll(aspectsOf(object)))
          .sorted()
          .findFirst();
    }

    public boolean lasts(String object) {
      return before.objects.containsKey(object) && after.objects.containsKey(object);
    }

    /** Whether it came, went, or changed in more than its indexes and, if allowed, its file. */
    public boolean redefines(String object, boolean mayHaveNewFile) {
      return !lasts(object)
          || aspectsOf(object).stream()
              .anyMatch(it -> it != INDEXES && !(it == OWN_ROW && mayHaveNewFile));
    }

    private Set<Integer> aspectsOf(String object) {
      String[] old = before.objects.getOrDefault(object, "").split(" ", -1);
      String[] now = after.objects.getOrDefault(object, "").split(" ", -1);
      return IntStream.range(0, old.length)
          .filter(i -> i >= now.length || !old[i].equals(now[i]))
          .boxed()
          .collect(Collectors.toSet());
    }
  }
}
