package reprise.postgres.capture.lifecycle;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CatalogVersions;

/**
 * Finds a definition that differs between a capture's two ends, beyond the upkeep that a replay
 * repeats.
 */
record UnrepeatedChanges(
    CaptureBoundary start, CaptureBoundary end, List<AlteredRelation> altered) {
  /** {@code repeated} are the qualified names of the relations that have such upkeep. */
  Optional<String> first(Set<String> repeated) {
    CatalogVersions before = start.versions();
    CatalogVersions after = end.versions();
    if (before == null || after == null) {
      return Optional.of("any definition");
    }
    Set<String> kept =
        repeated.stream().map(UnrepeatedChanges::inWords).collect(Collectors.toSet());
    var change = new CatalogVersions.Change(before, after);
    return Stream.concat(before.objects().keySet().stream(), after.objects().keySet().stream())
        .filter(it -> !it.startsWith("the rights "))
        .filter(it -> !kept.contains(it) || change.lasts(it))
        .filter(it -> change.redefines(it, kept.contains(it) || it.startsWith("the sequence ")))
        .min(Comparator.naturalOrder())
        .or(this::withOtherKeys)
        .or(() -> unlikeItsParent(repeated));
  }

  private Optional<String> unlikeItsParent(Set<String> repeated) {
    Set<Long> unlike =
        altered.stream()
            .filter(AlteredRelation::unlike)
            .map(AlteredRelation::oid)
            .collect(Collectors.toCollection(HashSet::new));
    start.catalog().relations().forEach(it -> unlike.remove(it.oid()));
    return end.catalog().relations().stream()
        .filter(it -> unlike.contains(it.oid()) && repeated.contains(it.qualified()))
        .map(it -> inWords(it.qualified()))
        .findFirst();
  }

  private Optional<String> withOtherKeys() {
    var keys = new HashMap<Long, Set<String>>();
    start.catalog().relations().forEach(it -> keys.put(it.oid(), Set.copyOf(it.uniques())));
    return end.catalog().relations().stream()
        .filter(
            it ->
                keys.containsKey(it.oid()) && !Set.copyOf(it.uniques()).equals(keys.get(it.oid())))
        .map(it -> inWords(it.qualified()))
        .findFirst();
  }

  private static String inWords(String qualified) {
    Tokens name = Tokens.of(qualified);
    return "the table " + name.name(0) + "." + name.name(2);
  }
}
