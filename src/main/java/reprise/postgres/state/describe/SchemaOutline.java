package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import reprise.postgres.connection.Database;

/**
 * A database's definitions in brief, which a physical copy of it has alike.
 *
 * @param objects by their names in words, what even pg_upgrade keeps of them
 * @param versions what else shows a change to them, as long as there has been no pg_upgrade
 */
public record SchemaOutline(Map<String, String> objects, Map<String, String> versions) {
  public static SchemaOutline of(Database database) {
    Map<String, String> objects =
        database.pairs(Database.script(SchemaOutline.class, "outline.sql"));
    var versions = new TreeMap<>(CatalogVersions.of(database).objects());
    versions.keySet().retainAll(objects.keySet());
    // The first aspect also changes with a TRUNCATE.
    versions.replaceAll((_, aspects) -> aspects.substring(aspects.indexOf(' ') + 1));
    return new SchemaOutline(objects, versions);
  }

  /** The objects that differ, or that only one has. */
  public List<String> differences(SchemaOutline other, boolean upgraded) {
    var all = new TreeSet<>(objects.keySet());
    all.addAll(other.objects.keySet());
    all.removeIf(
        it ->
            Objects.equals(objects.get(it), other.objects.get(it))
                && (upgraded || Objects.equals(versions.get(it), other.versions.get(it))));
    return List.copyOf(all);
  }
}
