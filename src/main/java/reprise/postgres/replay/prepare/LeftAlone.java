package reprise.postgres.replay.prepare;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CatalogVersions;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.scan.ContentDigests;

/**
 * What production left as it was throughout a capture. No request changes it, so a change that no
 * trigger can see is most likely someone else's.
 *
 * @param objects tables, views and routines, in words
 * @param largeObjects their digest, unless production changed any
 * @param changedCode as {@link AsRestored#changedCode} gives them
 * @param production how its catalog changed, unless the capture is from before format 8
 * @param objectsOfProduction how its objects did, unless it is from before format 10
 */
public record LeftAlone(
    List<String> objects,
    Optional<TableDigests.Digest> largeObjects,
    Set<String> changedCode,
    Optional<CatalogVersions.Change> production,
    Optional<Fingerprint.Change> objectsOfProduction) {
  static final String KIND = "outline";

  private static final String VERSION = "version";
  private static final String OBJECT = "object";
  private static final String ROWS = "rows";
  private static final Pattern WRITES_LARGE_OBJECTS =
      Pattern.compile("(?i)\\b(lowrite|lo_(put|create?|from_bytea|unlink|truncate|import|manage))");

  /** {@code last} is empty if the capture lacks it. */
  public static LeftAlone of(
      CaptureBoundary first,
      Optional<CaptureBoundary> last,
      TableDigests opening,
      TableDigests closing,
      Set<String> changedCode) {
    var same = new TreeMap<>(outlines(first.catalog()));
    same.entrySet().retainAll(last.map(it -> outlines(it.catalog())).orElse(Map.of()).entrySet());
    return new LeftAlone(
        List.copyOf(same.keySet()),
        Optional.ofNullable(opening.tables().get(ContentDigests.LARGE))
            .filter(it -> it.equals(closing.tables().get(ContentDigests.LARGE))),
        changedCode,
        Optional.ofNullable(first.versions())
            .flatMap(
                before ->
                    last.map(CaptureBoundary::versions)
                        .map(after -> new CatalogVersions.Change(before, after))),
        Optional.ofNullable(first.fingerprint())
            .flatMap(
                before ->
                    last.map(CaptureBoundary::fingerprint)
                        .map(after -> new Fingerprint.Change(before, after))));
  }

  /** To be kept as a run begins. {@code isWatched} tells whether triggers see schema changes. */
  static List<Definition> outlinesOf(Database database, boolean isWatched) {
    var kept = new ArrayList<Definition>();
    UnguardedTables.versionsIn(database, _ -> true)
        .forEach((id, text) -> kept.add(new Definition(KIND, id, ROWS, text)));
    if (isWatched) {
      return kept;
    }
    Fingerprint.of(database)
        .objects()
        .forEach((id, text) -> kept.add(new Definition(KIND, id, OBJECT, text)));
    outlines(Catalog.read(database))
        .forEach((id, text) -> kept.add(new Definition(KIND, id, "", text)));
    CatalogVersions.of(database)
        .objects()
        .forEach((id, text) -> kept.add(new Definition(KIND, id, VERSION, text)));
    return kept;
  }

  /** The first that the test database no longer has as its run began, in words. */
  Optional<String> changedIn(Database database, RestoredCode begun) {
    Map<String, String> changed = kept(begun, "");
    Map<String, String> versions = kept(begun, VERSION);
    if (!changed.isEmpty()) {
      changed.entrySet().removeAll(outlines(Catalog.read(database)).entrySet());
    }
    return objects.stream()
        .filter(changed::containsKey)
        .findFirst()
        .or(
            () ->
                versions.isEmpty()
                    ? Optional.empty()
                    : newVersion(database, new CatalogVersions(versions)))
        .or(() -> otherObject(database, kept(begun, OBJECT)))
        .or(() -> writtenTable(database, kept(begun, ROWS)))
        .or(() -> Optional.of("large objects").filter(_ -> hasOtherLargeObjects(database, begun)));
  }

  private static Map<String, String> kept(RestoredCode begun, String name) {
    var kept = new TreeMap<String, String>();
    begun.only(KIND).all().stream()
        .filter(it -> it.name().equals(name))
        .forEach(it -> kept.put(it.id(), it.text()));
    return kept;
  }

  private Optional<String> otherObject(Database database, Map<String, String> begun) {
    return objectsOfProduction
        .filter(_ -> !begun.isEmpty())
        .flatMap(
            production -> {
              Fingerprint now = Fingerprint.of(database);
              return new Fingerprint.Change(new Fingerprint(now.version(), begun), now)
                  .beyond(production);
            });
  }

  /** Nothing tells who wrote to it. */
  private static Optional<String> writtenTable(Database database, Map<String, String> begun) {
    return UnguardedTables.versionsIn(database, begun::containsKey).entrySet().stream()
        .filter(it -> !it.getValue().equals(begun.get(it.getKey())))
        .map(it -> "the rows of " + it.getKey())
        .findFirst();
  }

  /** Without production's versions, any change may be someone else's. */
  private Optional<String> newVersion(Database database, CatalogVersions begun) {
    return new CatalogVersions.Change(begun, CatalogVersions.of(database))
        .beyond(production.orElse(new CatalogVersions.Change(begun, begun)));
  }

  /** If changed code writes them, that is what the run tests. */
  private boolean hasOtherLargeObjects(Database database, RestoredCode begun) {
    return largeObjects.isPresent()
        && begun.all().stream()
            .filter(it -> changedCode.contains(it.name()))
            .noneMatch(it -> WRITES_LARGE_OBJECTS.matcher(it.text()).find())
        && !Objects.equals(largeObjects.get(), ContentDigests.ofLargeObjects(database));
  }

  /** A replay alters them, so a captured command that repeats one would look like a change. */
  private static String withoutDefaults(Record entry) {
    return entry.toString().replaceAll("(?s), fill=.*?, derived=", "");
  }

  private static Map<String, String> outlines(Catalog catalog) {
    return Stream.<Map.Entry<String, Record>>concat(
            catalog.relations().stream().map(it -> Map.entry("the table " + it.qualified(), it)),
            catalog.routines().stream().map(it -> Map.entry("the routine " + it.name(), it)))
        .map(
            it ->
                Map.entry(it.getKey(), Long.toHexString(Hashes.of(withoutDefaults(it.getValue())))))
        .sorted(Map.Entry.comparingByValue())
        .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, joining(" "))));
  }
}
