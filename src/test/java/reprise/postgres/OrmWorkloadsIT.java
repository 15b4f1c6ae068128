package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** The whole job on the built-in applications, with row changes. */
class OrmWorkloadsIT {
  /** The driver sets its name on each connection: one for each session and job. */
  private static final int DRIVER_REQUESTS = 8;

  @AutoClose
  private static final Rig RIG =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");

  @ParameterizedTest
  @CsvSource({"shop, false", "depot, true"})
  void anUnchangedServerHasNoMismatch(String workload, boolean bypasses) throws Exception {
    RIG.reset("");
    String load =
        "load --workload %s --sessions 6 --rows 300 --rate 400 --direct-url %s --url %s --url %s"
            .formatted(
                workload,
                RIG.production.url(),
                RIG.cluster.url(Rig.GATEWAY),
                RIG.cluster.url(Rig.OTHER_GATEWAY));
    RIG.cluster.json((load + " --init --seconds 0").split(" ", -1));
    String capture = RIG.start();
    long sent = RIG.cluster.json((load + " --seconds 4").split(" ", -1)).get("requests").asLong();
    long captured = RIG.cluster.json("capture", "stop", capture).get("requests").asLong();
    assertThat(captured).isBetween(bypasses ? 1 : sent, sent + DRIVER_REQUESTS);

    JsonNode path = RIG.cluster.json("plan", capture).get("path");
    assertThat(path.get("statements").toString()).contains("COMMIT").doesNotContain("traceparent");
    JsonNode result = RIG.expectOnlyUndecidable(RIG.replay(capture));
    assertThat(result.get("undecidable").asLong()).isLessThan(captured / 4);
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
    JsonNode report = RIG.cluster.json("report", result.get("run").asString());
    assertThat(report.get("path")).isEqualTo(path);
    assertThat(report.at("/speed/statements").toString())
        .contains("INSERT INTO")
        .doesNotContain("INSERT INTO scans");
  }
}
