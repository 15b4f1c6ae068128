package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.util.Throwables;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.harness.Ran;
import reprise.host.Host;
import reprise.host.PostgresServer;
import reprise.host.deploy.ClusterFolder;
import reprise.postgres.capture.lifecycle.OrderingInput;
import reprise.postgres.capture.lifecycle.Production;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.order.merge.Listing;
import reprise.runtime.Progress;
import reprise.vault.TappedVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.databind.JsonNode;

/**
 * Checks one {@link GeneratedWorkload} after another. Each is replayed on an unchanged server, then
 * there in a hostile order, and then with a planted change. The first two must have no mismatch,
 * and the third must not pass. With no race and no taint, nothing may be undecidable either, and
 * the planted change must be a regression.
 */
final class WorkloadRig implements AutoCloseable {
  /** Gets a folder for each seed that fails, or has undecidable requests or a taint. */
  static final Path KEPT = Path.of("target/workloads");

  /**
   * What the replays of a seed that passed came to.
   *
   * @param taints the first statement of each kind of write that no replay can repeat exactly
   * @param planted the verdict on the planted change
   */
  record Result(
      long requests,
      long placedReads,
      long undecidable,
      List<String> taints,
      HostileReplay.Result hostile,
      String planted) {
    @Override
    public String toString() {
      return "%d requests, %d placed reads, 0 mismatches, %d undecidable%s; hostile: %d moved, %d undecidable; planted: %s"
          .formatted(
              requests,
              placedReads,
              undecidable,
              taints.isEmpty() ? "" : ", tainted by " + taints,
              hostile.early(),
              hostile.undecidable(),
              planted);
    }
  }

  private final Rig rig =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");
  private final WorkloadFollower follower = new WorkloadFollower(rig);
  private final Host host =
      new Host(
          rig.cluster.folder().resolve("stops"),
          new ClusterFolder(rig.cluster.folder()).load().credentials(null),
          Duration.ZERO);
  private final OffLoop loop = new OffLoop(host.startLoop("stops"));
  private final Vault vault = Vaults.connect(loop.env(), rig.cluster.cluster());

  WorkloadRig() {
    for (PostgresServer server : List.of(rig.production, rig.test)) {
      try (Connection direct = server.connect()) {
        Rig.execute(direct, "CREATE ROLE clerk");
      } catch (SQLException error) {
        throw new IllegalStateException(error);
      }
    }
  }

  Result check(GeneratedWorkload workload) throws Exception {
    Manifest capture = capture(workload);
    try {
      assertThat(capture.gaps()).isEmpty();
      Result result = replay(workload, capture);
      if (result.undecidable + result.hostile.undecidable() + result.taints.size() > 0) {
        keep(workload, capture, result + "\n" + result.hostile + "\n");
      }
      return result;
    } catch (RuntimeException | AssertionError failure) {
      keep(workload, capture, Throwables.getStackTrace(failure));
      throw failure;
    } finally {
      rig.cluster.run("capture", "delete", capture.name());
    }
  }

  /** Its stops leave the raw streams, which a failure needs. */
  private Production source() {
    return new Production(
        loop.env(), rig.cluster.cluster(), new TappedVault(vault, (_, _, _) -> {}));
  }

  private Manifest capture(GeneratedWorkload workload) throws Exception {
    if (WorkloadKind.of(workload.seed()).hasAReplica() && rig.standby == null) {
      rig.addReplica();
    }
    rig.reset("DROP SCHEMA IF EXISTS other CASCADE;" + workload.schema());
    String name = rig.newName();
    rig.startCapture(name, Rig.SEGMENT, "--no-row-changes=" + !workload.rowChanges()).expect(0);
    Manifest capture;
    try {
      follower.begin(name, workload);
      workload.run(rig);
    } finally {
      capture =
          loop.call(() -> new Captures(loop.env(), vault).stop(name, source(), Progress.NONE));
    }
    follower.await();
    assertThat(RowLog.open(loop, vault, capture.folder()).isPresent())
        .as("has row changes")
        .isEqualTo(workload.rowChanges());
    return capture;
  }

  private Result replay(GeneratedWorkload workload, Manifest manifest) {
    String capture = manifest.name();
    Ran replay = rig.replay(capture);
    JsonNode unchanged = replay.json();
    assertThat(unchanged.path("mismatches").asLong(-1))
        .as(() -> account("unchanged", replay))
        .isZero();
    assertThat(unchanged.get("verdict").asString())
        .as(() -> account("unchanged", replay))
        .isIn("consistent", "inconclusive");
    assertThat(unchanged.get("final_state").asString())
        .as(() -> account("unfinished", replay))
        .isIn("equal", "different");
    long requests = unchanged.get("requests").asLong();
    long undecidable = unchanged.get("undecidable").asLong();
    HostileReplay.Result hostile =
        HostileReplay.check(
            rig, capture, unchanged.get("run").asString(), new SplittableRandom(workload.seed()));
    Ran planted = rig.replayAfter(capture, GeneratedWorkload.PLANTED_CHANGE);
    String verdict = planted.json().get("verdict").asString();
    assertThat(verdict).as(() -> account("planted", planted)).isIn("regressions", "inconclusive");
    List<String> taints =
        manifest.closing().caveats().stream()
            .filter(it -> !it.tables().isEmpty())
            .map(it -> it.example() + ", which " + it.reason())
            .toList();
    follower.compare(replay, planted, workload.exact() && taints.isEmpty());
    if (workload.exact() && taints.isEmpty()) {
      assertThat(replay.exitCode()).as(() -> account("in turns", replay)).isZero();
      assertThat(hostile.undecided()).as("undecidable in a hostile order").isEmpty();
      assertThat(verdict).as(() -> account("planted", planted)).isEqualTo("regressions");
    }
    return new Result(
        requests, manifest.closing().placedReads(), undecidable, taints, hostile, verdict);
  }

  private String account(String what, Ran replay) {
    JsonNode result = replay.json();
    return "%s: %s requests, %s mismatches, %s undecidable, %s%n%s%s"
        .formatted(
            what,
            result.get("requests"),
            result.get("mismatches"),
            result.get("undecidable"),
            result.get("reason"),
            replay,
            result.hasNonNull("run") ? rig.mismatches(replay) + rig.undecidable(result) : "");
  }

  private void keep(GeneratedWorkload workload, Manifest capture, String outcome)
      throws IOException {
    Path folder = Files.createDirectories(KEPT.resolve("" + workload.seed()));
    Files.writeString(folder.resolve("outcome.txt"), outcome);
    Files.writeString(folder.resolve("workload.sql"), workload.toString());
    if (capture.gaps().isEmpty()) {
      OrderingInput input = OrderingInput.of(loop, vault, capture);
      input.write(folder.resolve("input.zip"));
      Files.write(folder.resolve("raw.txt"), Listing.ofRecords(input.records(loop)));
      Files.write(folder.resolve("ordered.txt"), Listing.ofRequests(input.order(loop).requests()));
    }
  }

  @Override
  public void close() {
    follower.close();
    host.close();
    rig.close();
  }
}
