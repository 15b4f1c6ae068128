package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import reprise.model.Failure;
import reprise.postgres.capture.production.HazardFinder;
import reprise.postgres.capture.production.Target;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.changes.logical.RowRecording;
import reprise.postgres.changes.logical.Slot;
import reprise.postgres.changes.wal.WalFiles;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Problems;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standby;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.describe.ServerSettings;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.PlannedCode;
import reprise.postgres.state.scan.Rivals;
import reprise.postgres.state.scan.Stakes;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** Finds all at once what a start would find one by one. It only reads. */
public final class ProductionCheck {
  private static final Duration FOR_GATEWAYS = Duration.ofSeconds(10);
  private static final String NO_ROW_CHANGES =
      "a write that bypasses the gateways will be a gap, and there will be no slices or clones,"
          + " since row changes cannot be recorded: ";
  private static final String ONLY_WITHOUT =
      "`capture start` will need --no-row-changes. Then " + NO_ROW_CHANGES;

  private ProductionCheck() {}

  public static void ofServer(Database production, boolean trustsOwners, Problems found) {
    found.attempt(
        true,
        "capture from a primary of version 13 or later, with track_counts = on and no schema named"
            + " reprise",
        () -> Start.requireFit(production));
    found.attempt(true, "change production's URL", () -> Start.requireNoPgpool(production));
    for (String program : List.of("pg_dump", "pg_restore")) {
      found.attempt(
          true,
          "put the client programs of production's version, or a later one, first on the PATH",
          () -> Dump.requireProgram(program, production));
    }
    String noRowChanges =
        RowRecording.whyNotOffered(production).isEmpty() ? ONLY_WITHOUT : NO_ROW_CHANGES;
    found.ask(
        production,
        Database.script(ProductionCheck.class, "problems.sql")
            .replace("{users own}", ContentDigests.USERS_OWN)
            .replace("{closed large objects}", LastSnapshot.HAS_CLOSED_LARGE_OBJECTS)
            .replace("{no row changes}", noRowChanges));
    Slot.obstacles(production)
        .forEach(it -> found.weakens(noRowChanges + it.getFirst(), it.getLast()));
    if (production.isPooled()) {
      found.weakens(
          noRowChanges
              + "production's URL leads to a pooler, which a slot's connection cannot pass",
          "give Reprise the server's own address");
    }
    String user = Database.quote(production.url().user());
    found.attempt(
        true,
        "on production, ALTER ROLE " + user + " BYPASSRLS",
        () -> Dump.requireEveryRow(production));
    found.attempt(
        true,
        "on production, GRANT EXECUTE on these functions TO PUBLIC",
        () -> HazardFinder.requireRights(production));
    found.attempt(
        true,
        "see \"Users' code on production\" in docs/reference/postgres-restore.md",
        () -> Rivals.ofAll(production, new Stakes(trustsOwners), true).requireNoneForbidden());
    for (String code : PlannedCode.tablesOf(production).values()) {
      found.blocks(
          "reading a table would run another user's code with the rights of production's URL: "
              + code,
          "write the constant's value there, or make " + user + " the function's owner");
    }
    try {
      WalFiles.requireAccess(production);
    } catch (Failure denied) {
      found.weakens(
          "mismatches may be inconclusive, since only the WAL rules out writes that bypass the"
              + " gateways: "
              + Failure.describe(denied),
          "in production's database, GRANT EXECUTE ON FUNCTION "
              + WalFiles.READER
              + " TO "
              + user
              + ". Where nobody may, replay once on an unchanged server first");
    }
  }

  public static void ofReplica(Database production, String replica, Problems found) {
    if (!Slot.obstacles(production).isEmpty() || production.isPooled()) {
      found.blocks(
          "the reads on " + replica + " are placed by row changes, which cannot be recorded",
          "see docs/reference/postgres-row-changes.md");
    }
    try {
      Standby.requireFit(production, replica);
      for (String setting : otherSettings(production.url(), replica)) {
        found.weakens(
            "a replay gives production's %s to the sessions of the replica %s, which has another"
                .formatted(setting, replica),
            "give both servers the same value, or have the clients set it");
      }
    } catch (Failure unfit) {
      boolean away = unfit.kind == Failure.Kind.UNREACHABLE;
      found
          .problems()
          .add(
              new Problems.Problem(
                  !away,
                  Failure.describe(unfit),
                  (away ? "start it" : "put its URL in cluster.toml right")
                      + ", or drain its gateway and take that out of the file"));
    }
  }

  /** Those that may decide a result. A role's and a database's own are the same on a standby. */
  private static List<String> otherSettings(ServerUrl production, String replica) {
    Map<String, String> own = ServerSettings.of(production.replica(replica));
    return ServerSettings.of(production).entrySet().stream()
        .filter(it -> !it.getValue().equals(own.getOrDefault(it.getKey(), it.getValue())))
        .map(Map.Entry::getKey)
        .filter(
            name ->
                !ServerSettings.onlyTunes(name) && !name.matches(".*_(timeout|limit|read_only)"))
        .toList();
  }

  public static void ofGateways(
      Env env, Cluster cluster, Vault vault, Database production, Problems found) {
    var gateways = new Gateways(env, cluster, vault);
    gateways.waitAtMost(FOR_GATEWAYS);
    found.attempt(
        true,
        "run `reprise up` on the machine of each production gateway. One that is running keeps its"
            + " URL and password until a `reprise down`",
        () -> gateways.requireTarget(Target.of(production)));
  }
}
