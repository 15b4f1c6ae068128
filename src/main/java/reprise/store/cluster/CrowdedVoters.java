package reprise.store.cluster;

import static java.util.stream.Collectors.joining;

import java.util.SortedMap;
import java.util.TreeMap;
import reprise.store.consensus.Theft;

/** What this voter has heard of slow machines during the latest run, for its report. */
final class CrowdedVoters {
  private final SortedMap<String, Theft> worst = new TreeMap<>();
  private String run = "";

  void add(String during, Theft theft) {
    if (!during.equals(run)) {
      run = during;
      worst.clear();
    }
    worst.merge(theft.host(), theft, (one, other) -> one.percent() > other.percent() ? one : other);
  }

  String during(String asked) {
    return !asked.equals(run)
        ? ""
        : "A voter's machine was crowded, which may have slowed the run: up to %s."
            .formatted(worst.values().stream().map(Theft::inWords).collect(joining(", and ")));
  }
}
