package reprise.postgres.replay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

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
import reprise.postgres.base.Definitions;
import reprise.postgres.base.Definitions.Definition;
import reprise.postgres.base.Digests;
import reprise.postgres.objects.Catalog;
import reprise.postgres.server.Database;

/**
 * What production left as it was throughout a capture. No request changes it, so a change that no
 * trigger can see is most likely someone else's.
 *
 * @param objects tables, views and routines, in words
 * @param largeObjects their digest, unless production changed any
 * @param changedCode as {@link AsRestored#changedCode} gives them
 * @param namedRoles those whose rights a request may have changed
 */
record LeftAlone(
    List<String> objects,
    Optional<TableDigests.Digest> largeObjects,
    Set<String> changedCode,
    Set<String> namedRoles) {
  static final String KIND = "outline";

  private static final Pattern WRITES_LARGE_OBJECTS =
      Pattern.compile("(?i)\\b(lowrite|lo_(put|create?|from_bytea|unlink|truncate|import|manage))");

  /** {@code last} is empty if the capture lacks it. */
  static LeftAlone of(
      Catalog first,
      Optional<Catalog> last,
      TableDigests opening,
      TableDigests closing,
      Set<String> changedCode,
      Set<String> namedRoles) {
    var same = new TreeMap<>(outlines(first));
    same.entrySet().retainAll(last.map(LeftAlone::outlines).orElse(Map.of()).entrySet());
    return new LeftAlone(
        List.copyOf(same.keySet()),
        Optional.ofNullable(opening.tables().get(Digests.LARGE))
            .filter(it -> it.equals(closing.tables().get(Digests.LARGE))),
        changedCode,
        namedRoles);
  }

  /** To be kept as a run begins. */
  static List<Definition> outlinesOf(Database database) {
    return outlines(Catalog.read(database)).entrySet().stream()
        .map(it -> new Definition(KIND, it.getKey(), "", it.getValue()))
        .toList();
  }

  /** The first that the test database no longer has as its run began, in words. */
  Optional<String> changedIn(Database database, Definitions begun, Definitions now) {
    var changed = new TreeMap<String, String>();
    begun.only(KIND).all().forEach(it -> changed.put(it.id(), it.text()));
    if (!changed.isEmpty()) {
      changed.entrySet().removeAll(outlines(Catalog.read(database)).entrySet());
    }
    return objects.stream()
        .filter(changed::containsKey)
        .findFirst()
        .or(() -> LostRights.in(database, begun, now, namedRoles))
        .or(() -> Optional.of("large objects").filter(_ -> hasOtherLargeObjects(database, begun)));
  }

  /** If changed code writes them, that is what the run tests. */
  private boolean hasOtherLargeObjects(Database database, Definitions begun) {
    return largeObjects.isPresent()
        && begun.all().stream()
            .filter(it -> changedCode.contains(it.name()))
            .noneMatch(it -> WRITES_LARGE_OBJECTS.matcher(it.text()).find())
        && !Objects.equals(largeObjects.get(), Digests.ofLargeObjects(database));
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
