package reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** The main job on real processes, driven by an unmodified pgbench. */
// Cores: 3, sees 16
class MainJobIT {
  private static final String CONTENDED =
      """
      \\set a random_zipfian(1, 100000, 1.1)
      \\set b random_zipfian(1, 100000, 1.1)
      BEGIN;
      SELECT abalance FROM pgbench_accounts WHERE aid = :a \\gset
      UPDATE pgbench_accounts SET abalance = (abalance + :abalance + :client_id) % 10007 WHERE aid = :b;
      SELECT sum(abalance) FROM pgbench_accounts WHERE aid BETWEEN :a AND :a + 9;
      INSERT INTO pgbench_history (aid, delta, mtime) VALUES (:a, :abalance, CURRENT_TIMESTAMP);
      END;
      """;

  @Test
  void twoHundredContendingClientsReplayExactlyAndOnlyBecauseOfTheGraph() throws Exception {
    try (var cluster = LocalCluster.up("--agents", "4")) {
      String script =
          Files.writeString(cluster.folder().resolve("contended.sql"), CONTENDED).toString();
      cluster.pgbench("production-gateway-1", "-i", "-q").await().expect(0);
      cluster.json("capture", "start", "peak");
      List<Running> loads =
          List.of(
              cluster.pgbench("production-gateway-1", "-n", "-c100", "-j2", "-t100", "-f", script),
              cluster.pgbench(
                  "production-gateway-2",
                  "-n",
                  "-c100",
                  "-j2",
                  "-t100",
                  "-f",
                  script,
                  "-Mprepared"));
      loads.forEach(load -> load.await().expect(0));
      assertThat(cluster.json("capture", "stop", "peak").get("requests").asLong())
          .isGreaterThanOrEqualTo(100_000);

      JsonNode replay = cluster.json("replay", "peak", "--speed", "max");
      assertThat(replay.get("verdict").asString()).isEqualTo("consistent");
      assertThat(replay.get("reads_compared").asLong())
          .isEqualTo(replay.get("reads").asLong())
          .isGreaterThanOrEqualTo(40_000);
      assertThat(replay.get("final_state").asString()).isEqualTo("equal");

      JsonNode async = cluster.json("replay", "peak", "--speed", "max", "--async-commit");
      assertThat(async.get("verdict").asString()).isEqualTo("consistent");
      assertThat(async.get("async_commit").asBoolean()).isTrue();
      assertThat(replay.get("async_commit").asBoolean()).isFalse();
      assertThat(
              cluster
                  .run("compare", replay.get("run").asString(), async.get("run").asString())
                  .expect(2)
                  .err())
          .contains("with and without --async-commit");

      JsonNode unordered =
          cluster.run("replay", "peak", "--speed", "max", "--unordered", "--json").expect(4).json();
      assertThat(unordered.get("mismatches").asLong()).isGreaterThan(1000);
      assertThat(cluster.run("explain", unordered.get("run").asString(), "1").expect(0).out())
          .contains("not known");
    }
  }
}
