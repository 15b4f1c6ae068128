package reprise.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.host.PostgresServer;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Json;
import reprise.runtime.Progress;
import tools.jackson.databind.JsonNode;

class LiveLoadIT {
  @Test
  void aCapturedLoadOnTheStoreReplaysConsistently() {
    try (var cluster = LocalCluster.up()) {
      String load =
          "load --workload hot-table --sessions 40 --tables 4 --rows 300 --rate 2000 --url %s --url %s"
              .formatted(cluster.url("production-gateway-1"), cluster.url("production-gateway-2"));
      cluster.json((load + " --init --seconds 0").split(" ", -1));
      cluster.json("capture", "start", "c");
      JsonNode measured = cluster.json((load + " --seconds 2").split(" ", -1));
      JsonNode capture = cluster.json("capture", "stop", "c");
      assertThat(capture.get("requests").asLong())
          .isPositive()
          .isEqualTo(measured.get("requests").asLong());
      assertThat(cluster.json("replay", "c", "--speed", "max").get("verdict").asString())
          .isEqualTo("consistent");
    }
  }

  @Test
  void runsOnPostgresAndNeverReplacesATable() throws Exception {
    try (var postgres = PostgresServer.start();
        var connection = postgres.connect()) {
      var url = PostgresUrl.parse(postgres.url(), "the URL").withPassword(postgres.password());
      var workload = new Workload(Mix.SESSION_CHURN, 10, 3, 260, 500, 1);
      var intervals = new StringWriter();
      var load =
          new LiveLoad(
              new ReferenceTraffic(workload),
              List.of(url),
              List.of(),
              url,
              new PrintWriter(intervals),
              Progress.NONE);
      load.initialise();
      var count = connection.createStatement().executeQuery("SELECT count(*) FROM t002");
      assertThat(count.next()).isTrue();
      assertThat(count.getLong(1)).isEqualTo(260);
      long logged = 0;
      long requests = load.run(Duration.ofSeconds(1)).requests();
      for (String line : intervals.toString().lines().toList()) {
        logged +=
            Json.MAPPER
                .readTree(line)
                .get("micros")
                .valueStream()
                .mapToLong(JsonNode::asLong)
                .sum();
      }
      assertThat(requests).isBetween(1L, 900L).isEqualTo(logged);
      assertThatThrownBy(load::initialise).hasMessageContaining("already exists");
    }
  }

  @Test
  void countsLostConflictsButStopsAtAnUnknownOutcome() throws Exception {
    try (var postgres = PostgresServer.start();
        var connection = postgres.connect()) {
      var url = PostgresUrl.parse(postgres.url(), "the URL").withPassword(postgres.password());
      var workload = new Workload(Mix.COMMIT_STORM, 1, 2, 10, 500, 1);
      var unread = new PrintWriter(new StringWriter());
      Supplier<LiveLoad> load =
          () ->
              new LiveLoad(
                  new ReferenceTraffic(workload),
                  List.of(url),
                  List.of(),
                  url,
                  unread,
                  Progress.NONE);
      load.get().initialise();
      var sql = connection.createStatement();
      sql.execute(
          "CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql"
              + " AS $$ BEGIN RAISE 'planted' USING ERRCODE = TG_ARGV[0]; END $$");
      String failWith =
          "CREATE OR REPLACE TRIGGER fail BEFORE UPDATE ON t001 EXECUTE FUNCTION fail('%s')";
      for (String conflict : List.of("40001", "40P01")) {
        sql.execute(failWith.formatted(conflict));
        assertThat(load.get().run(Duration.ofSeconds(1)).conflicts()).isPositive();
      }
      sql.execute(failWith.formatted("40003"));
      assertThatThrownBy(() -> load.get().run(Duration.ofSeconds(1)))
          .hasMessageContainingAll("the load stopped", "planted");
    }
  }
}
