package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;

/**
 * A database's definitions in brief, which a physical copy of it has alike.
 *
 * @param objects by their names in words, what even pg_upgrade keeps of them
 * @param versions what else shows a change to them, as long as there has been no pg_upgrade
 * @param others as {@link #othersOf} gives them. Captures before format 9 have null.
 * @param namesTypes true, or null where an earlier release gave all types by their OIDs
 */
public record SchemaOutline(
    Map<String, String> objects,
    Map<String, String> versions,
    @Nullable Map<String, String> others,
    @Nullable Boolean namesTypes) {
  /** initdb gives out the OIDs in this range, as for information_schema, anew in each version. */
  private static final String LASTING_TYPE =
      "CASE WHEN atttypid::int8 BETWEEN 10000 AND 16383 THEN (SELECT typname::text FROM pg_type"
          + " WHERE oid = atttypid) ELSE atttypid::text END";

  public static SchemaOutline of(Database database) {
    return of(database, othersOf(database), true);
  }

  /** A copy's, in the form of this one. */
  public SchemaOutline ofCopy(Database copy) {
    return of(copy, others == null ? null : othersOf(copy), namesTypes);
  }

  /** By their names in words, a hash of all that is neither a routine nor a part of a relation. */
  public static Map<String, String> othersOf(Database database) {
    return database.pairs(database.text(Database.script(SchemaOutline.class, "other-objects.sql")));
  }

  private static SchemaOutline of(
      Database database, @Nullable Map<String, String> others, @Nullable Boolean namesTypes) {
    Map<String, String> objects =
        database.pairs(
            Database.script(SchemaOutline.class, "outline.sql")
                .replace("{type}", namesTypes == null ? "atttypid" : LASTING_TYPE)
                .replace("{more}", others == null ? ", atthasdef" : ""));
    var versions = new TreeMap<>(CatalogVersions.of(database).objects());
    versions.keySet().retainAll(objects.keySet());
    // The first aspect also changes with a TRUNCATE.
    versions.replaceAll((_, aspects) -> aspects.substring(aspects.indexOf(' ') + 1));
    return new SchemaOutline(objects, versions, others, namesTypes);
  }

  /** The objects that differ, or that only one has. */
  public List<String> differences(SchemaOutline other, boolean upgraded) {
    var all = new TreeSet<>(objects.keySet());
    all.addAll(other.objects.keySet());
    all.removeIf(
        it ->
            Objects.equals(objects.get(it), other.objects.get(it))
                && (upgraded || Objects.equals(versions.get(it), other.versions.get(it))));
    if (others != null && other.others != null) {
      var rest = new TreeSet<>(others.keySet());
      rest.addAll(other.others.keySet());
      for (String name : rest) {
        if (upgraded
            ? outlastsUpgrades(name) && others.containsKey(name) != other.others.containsKey(name)
            : !Objects.equals(others.get(name), other.others.get(name))) {
          all.add(name);
        }
      }
    }
    return List.copyOf(all);
  }

  /** An extension that the new version lacks must be dropped first. */
  private static boolean outlastsUpgrades(String name) {
    return name.matches("(?s)the (?!extension )(?!.* pg_catalog\\.).*");
  }
}
