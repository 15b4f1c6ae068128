package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Running;

/** Gateways with little memory, and with few open files. */
class LimitsIT {
  private static final String GATEWAY = "production-gateway-1";

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1");

  @Test
  void aResultOfTwoGigabytesPassesThroughHeapsOf256MegabytesAndWhatCannotFitIsRefused()
      throws IOException, SQLException {
    cluster.run("down").expect(0);
    Path settings = cluster.folder().resolve("cluster.toml");
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("role = .(gateway|agent).", "$0\nheap_mib = 256"));
    cluster.restartStopped();
    try (var session = cluster.connect(GATEWAY)) {
      session.createStatement().execute("CREATE TABLE big (id serial PRIMARY KEY, note text)");
      var insert = session.prepareStatement("INSERT INTO big (note) VALUES (?)");
      for (int row = 0; row < 2000; row++) {
        insert.setString(1, "x".repeat(9999));
        insert.addBatch();
      }
      insert.executeBatch();
    }

    cluster.run("capture", "start", "big").expect(0);
    String query =
        "COPY (SELECT "
            + String.join(",", Collections.nCopies(100, "note"))
            + " FROM big) TO STDOUT";
    var count =
        List.of("sh", "-c", "psql -Xw -c \"$0\" \"$1\" | wc -c", query, cluster.url(GATEWAY));
    assertThat(cluster.startProgram(count).await().expect(0).out().strip()).isEqualTo("2000000000");
    String wide = "note" + " || note".repeat(19);
    for (String tooLarge : List.of("UPDATE big SET note = ", "SELECT id FROM big ORDER BY ")) {
      assertThat(cluster.psql(GATEWAY, tooLarge + wide).err()).contains("out of memory");
    }
    cluster.psql(GATEWAY, "UPDATE big SET note = note || 'y'").expect(0);
    cluster.run("capture", "stop", "big").expect(0);
    assertThat(cluster.json("replay", "big", "--speed", "max").get("reads_compared").asInt())
        .isEqualTo(1);
  }

  @Test
  void aGatewayShortOfOpenFilesRefusesClientsAndStillRecords() throws SQLException {
    cluster.kill(GATEWAY);
    var up = new ArrayList<>(List.of("sh", "-c", "ulimit -n 300 && exec \"$@\"", "sh"));
    up.addAll(Running.reprise("up"));
    cluster.startProgram(up).await().expect(0);

    var sessions = new ArrayList<Connection>();
    assertThatThrownBy(
            () -> {
              while (sessions.size() < 300) {
                sessions.add(cluster.connect(GATEWAY));
              }
            })
        .hasMessageContaining("open files");
    cluster.run("capture", "start", "full").expect(0);
    for (Connection session : sessions) {
      session.createStatement().execute("SELECT 1");
    }
    assertThat(cluster.json("capture", "stop", "full").get("sessions").asInt())
        .isEqualTo(sessions.size());
    for (Connection session : sessions) {
      session.close();
    }
  }
}
