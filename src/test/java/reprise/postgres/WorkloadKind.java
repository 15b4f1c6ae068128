package reprise.postgres;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import reprise.postgres.connection.Database;

/** A range of seeds, which lasts up to the next, and the rules that it adds to the grammar. */
enum WorkloadKind {
  PLAIN(0),
  APPLICATIONS(1000, "applications"),
  CODE(80_000, "applications", "code"),
  STAND_INS(90_000, "applications", "stand-ins"),
  QUEUES(100_000, "applications", "queues"),
  DOUBTS(200_000, "applications", "doubts"),
  DEPLOYS(210_000, "applications", "deploys"),
  DEFAULTS(220_000, "applications", "defaults"),
  UNIQUE_VALUES(230_000, "unique-values"),
  READS(240_000, "reads"),
  TRIES(245_000, "tries"),
  AUDITS(250_000, "audits"),
  ROUTINES(260_000, "applications", "routines"),
  BATCHES(270_000, "applications", "batches"),
  RANGES(280_000, "applications", "ranges"),
  LOOPS(290_000, "loops"),
  HOLDUPS(295_000, "holdups"),
  REPLICA_READS(400_000, "reads"),
  REPLICA_APPLICATIONS(410_000, "applications");

  private final long firstSeed;
  private final String rules;

  WorkloadKind(long firstSeed, String... files) {
    this.firstSeed = firstSeed;
    rules =
        Stream.concat(Stream.of("grammar"), Stream.of(files))
            .map(it -> Database.script(WorkloadKind.class, "workload-" + it + ".txt"))
            .collect(joining());
  }

  static WorkloadKind of(long seed) {
    return List.of(values()).reversed().stream()
        .filter(it -> seed >= it.firstSeed)
        .findFirst()
        .orElse(PLAIN);
  }

  Grammar grammar() {
    return new Grammar(rules);
  }

  boolean hasAReplica() {
    return this == REPLICA_READS || this == REPLICA_APPLICATIONS;
  }

  boolean isRefusedAtTimes() {
    return hasDoubtsInTurns() || this == BATCHES;
  }

  /** Whether every other seed in turns keeps the SQL that may be in doubt. */
  boolean hasDoubtsInTurns() {
    return this == DOUBTS || this == DEPLOYS || this == DEFAULTS;
  }
}
