package reprise.cli;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

// Cores: 3
// Memory: 6 GB
class NodesIT {
  private static Map<String, JsonNode> nodes(JsonNode status) {
    return status.get("nodes").valueStream().collect(toMap(n -> n.get("name").asString(), n -> n));
  }

  private static String state(LocalCluster cluster, String name) {
    return nodes(cluster.json("status")).get(name).get("state").asString();
  }

  @Test
  void nodesAreStartedShownRepairedDrainedAndStopped() throws IOException, SQLException {
    try (var cluster = LocalCluster.up("--planners", "1", "--agents", "1")) {
      JsonNode status = cluster.json("status");
      JsonNode recorder = nodes(status).get("recorder-1");
      assertThat(recorder.get("role").asString()).isEqualTo("recorder");
      assertThat(recorder.get("side").isNull()).isTrue();
      assertThat(recorder.get("pid").asLong()).isEqualTo(cluster.pid("recorder-1"));
      assertThat(Path.of(recorder.get("dir").asString())).isDirectory();
      var psql = List.of("psql", "-XAtw", "-c", "SELECT 7", status.get("production").asString());
      assertThat(cluster.startProgram(psql).await().expect(0).out()).isEqualTo("7\n");

      cluster.kill("agent-1");
      assertThat(state(cluster, "agent-1")).isEqualTo("stopped");
      int taken = cluster.node("agent-1").port();
      try (var _ = new ServerSocket(taken, 1, InetAddress.getLoopbackAddress())) {
        assertThat(cluster.run("up").expect(2).err())
            .contains("agent-1", taken + ": Address already");
      }
      Map<String, JsonNode> grown = nodes(cluster.json("up", "--agents", "2"));
      assertThat(grown).containsKeys("agent-1", "agent-2");
      assertThat(grown.get("recorder-1").get("pid")).isEqualTo(recorder.get("pid"));
      assertThat(cluster.run("node", "agent-1").expect(2).err()).contains("already running");

      drainWaitsForTheLastSession(cluster);

      cluster.pause("agent-2");
      Map<String, JsonNode> repaired = nodes(cluster.json("up"));
      assertThat(repaired.get("production-gateway-1").get("state").asString()).isEqualTo("running");
      assertThat(repaired.get("agent-2").get("state").asString()).isEqualTo("unresponsive");
      cluster.run("down").expect(0);
      assertThat(nodes(cluster.json("status")).values()).allMatch(node -> node.get("pid").isNull());
      assertThat(cluster.run("runs").expect(4).err()).contains("is not running");
    }
  }

  private static void drainWaitsForTheLastSession(LocalCluster cluster) throws SQLException {
    String gateway = "production-gateway-1";
    assertThat(cluster.run("drain", "agent-1").expect(2).err()).contains("not a gateway");
    Running drain;
    try (var session = cluster.connect(gateway)) {
      drain = cluster.start("drain", gateway);
      awaitUntil("it turns clients away", () -> cluster.psql(gateway, "SELECT 1").exitCode() != 0);
      assertThat(session.createStatement().execute("SELECT 1")).isTrue();
      assertThat(drain.isAlive()).isTrue();
      assertThat(cluster.json("status").get("production").asString())
          .isEqualTo(cluster.url("production-gateway-2"));
    }
    drain.await().expect(0);
    assertThat(cluster.run("drain", gateway).expect(2).err()).contains("is not running");
  }

  @Test
  void aStalledCommandNamesTheMissingNodesAndDownCanStopNodesWhateverTheSettingsSay()
      throws IOException, SQLException {
    try (var cluster = LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1")) {
      cluster.run("capture", "start", "c").expect(0);
      assertThat(cluster.run("capture", "stop", "c").expect(0).err()).contains("c is empty");
      cluster.run("capture", "start", "idle").expect(0);
      cluster.psql("production-gateway-1", "select 1");
      assertThat(cluster.run("down").expect(0).err()).contains("Capture idle is complete");
      cluster.run("up").expect(0);
      cluster.run("capture", "start", "d").expect(0);
      try (var client = cluster.connect("production-gateway-1")) {
        assertThat(cluster.run("down").expect(3).err())
            .contains("production-gateway-1 has 1 client session", "--disconnect");
        assertThat(client.createStatement().execute("select 1")).isTrue();
        assertThat(cluster.run("down", "--disconnect").expect(0).err())
            .contains("Capture d is complete");
      }
      cluster.run("up").expect(0);
      assertThat(cluster.json("capture", "show", "d").get("requests").asLong()).isOne();
      cluster.kill("recorder-1");
      cluster.kill("recorder-3");
      assertThat(cluster.run("capture", "list").expect(4).err())
          .contains("no answer from recorder-1, recorder-3");

      Path settings = cluster.folder().resolve("cluster.toml");
      String good = Files.readString(settings);
      Files.writeString(settings, good.replace("port =", "prot ="));
      Ran plain = cluster.run("down", "--allow-gap");
      Ran refused = cluster.run("down", "--disconnect");
      Ran down = cluster.run("down", "--allow-gap", "--disconnect");
      Files.writeString(settings, good);
      assertThat(plain.expect(3).err()).contains("may have clients", "prot", "--disconnect");
      assertThat(refused.expect(3).err()).contains("may be recording", "prot", "--allow-gap");
      assertThat(down.expect(2).err()).contains("nodes are stopped", "prot");
      assertThat(nodes(cluster.json("status")).values()).allMatch(node -> node.get("pid").isNull());
    }
  }

  @Test
  void downOnABrokenClusterGivesUpACaptureOnlyIfAsked() {
    String gateway = "production-gateway-1";
    List<String> recorders = List.of("recorder-1", "recorder-2", "recorder-3");
    try (var cluster = LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1")) {
      cluster.run("capture", "start", "kept").expect(0);
      cluster.psql(gateway, "select 1").expect(0);
      recorders.subList(0, 2).forEach(cluster::kill);
      assertThat(cluster.run("down").expect(3).err())
          .contains(gateway + " is recording", "`reprise up`", "--allow-gap");
      cluster.kill(recorders.getLast());
      cluster.pause(gateway);
      assertThat(cluster.run("down").expect(3).err()).contains(gateway, "may have clients");
      assertThat(cluster.run("down", "--disconnect").expect(3).err())
          .contains(gateway + " may be recording");
      cluster.resume(gateway);
      cluster.restartStopped();
      assertThat(cluster.json("capture", "stop", "kept").get("requests").asLong()).isOne();

      recorders.forEach(cluster::kill);
      cluster.run("down").expect(0);
      assertThat(cluster.hasProcess(gateway)).isFalse();

      cluster.restartStopped();
      cluster.run("capture", "start", "lost").expect(0);
      cluster.psql(gateway, "select 1").expect(0);
      recorders.forEach(cluster::kill);
      assertThat(cluster.run("down", "--allow-gap").expect(0).err()).contains("gets a gap");
      cluster.restartStopped();
      cluster.run("capture", "stop", "lost").expect(3);

      cluster.run("capture", "start", "aborted").expect(0);
      cluster.psql(gateway, "select 1").expect(0);
      cluster.pause(gateway);
      assertThat(cluster.json("capture", "abort", "aborted").get("aborted").asBoolean()).isTrue();
      cluster.resume(gateway);
      cluster.run("capture", "start", "aborted").expect(0);
      cluster.psql(gateway, "select 1").expect(0);
      assertThat(cluster.json("capture", "stop", "aborted").get("requests").asLong()).isOne();
      assertThat(cluster.json("capture", "abort", "aborted").get("aborted").asBoolean()).isFalse();
      cluster.run("capture", "verify", "aborted").expect(0);

      cluster.run("capture", "start", "cut-off").expect(0);
      recorders.forEach(cluster::kill);
      assertThat(cluster.run("capture", "abort", "cut-off").expect(4).err())
          .contains("production has stopped recording cut-off");
    }
  }

  @Test
  void downOnABrokenClusterKnowsWhetherPostgresIsBeingRecorded() {
    List<String> recorders = List.of("recorder-1", "recorder-2", "recorder-3");
    try (var production = PostgresServer.start();
        var test = PostgresServer.start();
        var cluster =
            LocalCluster.up(
                "--gateways", "1", "--production", production.url(), "--test", test.url())) {
      cluster.run("capture", "start", "kept").expect(0);
      recorders.forEach(cluster::kill);
      assertThat(cluster.run("down").expect(3).err()).contains("production-gateway-1 is recording");
      cluster.restartStopped();
      cluster.run("capture", "stop", "kept").expect(0);
      cluster.run("capture", "start", "aborted").expect(0);
      recorders.forEach(cluster::kill);
      assertThat(cluster.run("capture", "abort", "aborted").expect(4).err())
          .contains("production has stopped recording aborted");
      cluster.run("down").expect(0);
    }
  }

  @Test
  void anotherTestServerLeavesProductionsSessionsAlone() throws SQLException {
    try (var production = PostgresServer.start();
        var test = PostgresServer.start();
        var newer = PostgresServer.start();
        var cluster =
            LocalCluster.up(
                "--gateways", "1", "--production", production.url(), "--test", test.url());
        var client = cluster.connect("production-gateway-1")) {
      String mistyped = newer.url().replace(":" + newer.password(), "");
      assertThat(cluster.run("up", "--test", mistyped).expect(2).err()).contains("cannot log in");
      String url = cluster.json("up", "--test", newer.url()).get("test").asString();
      var psql = List.of("psql", "-XAtw", "-c", "SHOW port", url);
      assertThat(cluster.startProgram(psql).await().expect(0).out()).isEqualTo(newer.port() + "\n");
      assertThat(client.createStatement().execute("SELECT 1")).isTrue();
    }
  }

  /** 127.0.0.2 stands in for another machine: it is not among the names that spare a link TLS. */
  @Test
  void aClusterBeyondLoopbackRunsOnTls() throws IOException {
    try (var cluster = LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1")) {
      cluster.run("down").expect(0);
      Path settings = cluster.folder().resolve("cluster.toml");
      Files.writeString(settings, Files.readString(settings).replace("127.0.0.1", "127.0.0.2"));
      assertThat(cluster.run("up").expect(2).err()).contains("reprise certs");
      cluster.run("certs").expect(0);

      Running foreground = cluster.start("node", "agent-1");
      awaitUntil("the node serves", () -> foreground.errSoFar().contains("serving on"));
      assertThat(cluster.pid("agent-1")).isEqualTo(foreground.pid());
      String url =
          cluster.json("up").get("production").asString()
              + "?sslmode=verify-full&sslrootcert=certs/cluster_ca.crt";
      var psql = List.of("psql", "-XAtw", "-c", "CREATE TABLE t (a int)", "-c", "\\conninfo", url);
      assertThat(cluster.startProgram(psql).await().expect(0).out()).contains("TLSv1.3");
    }
  }
}
