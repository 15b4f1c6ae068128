package reprise.host.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.FreePorts;
import reprise.model.Failure;
import reprise.runtime.Node;
import reprise.runtime.Shape;

class SettingsTest {
  private static final Settings DEFAULT =
      new Settings(
          Shape.DEFAULT.nodes(_ -> "127.0.0.1", 7400).stream().map(NodeSettings::new).toList(),
          Map.of());

  @AutoClose private final FreePorts ports = FreePorts.claim();
  private ClusterFolder folder;

  @BeforeEach
  void makeFolder(@TempDir Path path) {
    folder = new ClusterFolder(path);
  }

  @Test
  void aFileAsPeopleSaveItReadsLikeACleanOne() throws IOException {
    String saved = "\uFEFF\n\n" + DEFAULT.toToml().strip();
    Files.writeString(folder.settingsFile(), saved.replace("\n", "\r\n"));
    assertThat(folder.settings()).isEqualTo(DEFAULT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          port = 7403        | prot = 7403         | node 2: unknown key "prot"
          format = 1         | formt = 1           | unknown key "formt"
          format = 1         | format = 2          | format is newer
          port = 7403        | port = "7403"       | to 65533, without quotes
          role = "agent"     | role = agent        | with text in straight quotes
          role = "agent"     | role = “agent”      | with text in straight quotes
          port = 7403        | 'port = 7403\ndir = "~/data"' | "dir" must be a path
          port = 7403        | 'port = 7403\ndir = ""' | "dir" must be a path
          port = 7403        | 'port = 7403\ntest = "postgresql://db/x"' | goes above the first [[node]]
          port = 7403        | port = 99999        | "port" must be a whole number from 1 to
          port = 7403        | port = 7402         | both use 127.0.0.1:7402
          port = 7403        | port 7403           | line 16
          port = 7403        | ''                  | "port" is missing
          role = "agent"     | role = "agnet"      | "role" is "agnet", and must be one of
          role = "recorder"  | role = "agent"      | exactly 3 recorders
          side = "test"      | ''                  | "side" is missing
          side = "test"      | 'side = "test"\ntest_database = 2' | test database 2 needs either 3
          side = "test"      | 'side = "test"\ntest_database = 3' | test database 2 has no gateway
          port = 7403        | 'port = 7403\ntest_database = 2' | only nodes of the test side
          "agent-2"          | "agent-1"           | two nodes are named agent-1
          "agent-2"          | "../agent"          | "name" must be
          "127.0.0.1"        | "db1:5432"          | "host" must be
          "127.0.0.1"        | "db1"               | some nodes are on loopback
          format = 1         | test = "postgresql://db/x" | give both
          """)
  void aMistakeIsNamed(String right, String wrong, String complaint) throws IOException {
    Files.writeString(
        folder.settingsFile(), DEFAULT.toToml().replaceFirst(Pattern.quote(right), wrong));
    assertThatThrownBy(folder::settings)
        .matches(error -> Failure.is(Failure.Kind.BAD_INPUT, error))
        .hasMessageContaining("cluster.toml")
        .hasMessageContaining(complaint);
  }

  @Test
  void theManualsExampleIsValid() {
    assertThat(Settings.read(Path.of("docs/examples/cluster.toml")).servers()).hasSize(2);
  }

  @Test
  void passwordsGoOnlyIntoPrivateFiles() throws IOException {
    var servers =
        Map.of(
            Node.Side.PRODUCTION, PostgresUrl.parse("postgres://app:a%40b:c+d@db1/orders", ""),
            Node.Side.TEST,
                PostgresUrl.parse("postgresql://app@db2:6/t?password=pw2&sslmode=require", ""));
    new Layout(1, null, null, null, null, ports.first(), servers).applyTo(folder);
    Deployment deployment = folder.load();
    deployment.writePasswordFile();

    assertThat(folder.settingsFile()).content().doesNotContain("a%40b", "a@b", "pw2");
    assertThat(deployment.toString()).doesNotContain("a%40b", "pw2", deployment.secrets().secret());
    assertThat(deployment.cluster().postgresUrls())
        .containsValues(
            "postgresql://app:a%40b%3Ac%2Bd@db1/orders",
            "postgresql://app:pw2@db2:6/t?sslmode=require");
    assertThat(folder.passwordFile()).content().contains(":*:app:a@b\\:c+d\n");
    for (Path file : new Path[] {folder.passwordFile(), folder.secretsFile()}) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
    Files.setPosixFilePermissions(
        folder.secretsFile(), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(folder::load).hasMessageContaining("chmod 600");
  }

  @Test
  void aBadUrlIsNotRepeated() {
    assertThatThrownBy(() -> PostgresUrl.parse("mysql://app:hunter2@db/x", "--test"))
        .hasMessageStartingWith("--test must look like")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aClusterGrowsAndKeepsItsCommentsAndSecretsButNotAnotherShape() throws IOException {
    new Layout(2, null, null, null, null, ports.first(), Map.of()).applyTo(folder);
    ClusterSecrets secrets = folder.load().secrets();
    Files.writeString(folder.settingsFile(), Files.readString(folder.settingsFile()) + "# ours");

    new Layout(2, 3, 3, 5, null, null, Map.of()).applyTo(folder);
    assertThat(folder.settings().count(Node.Role.AGENT, null)).isEqualTo(5);
    assertThat(folder.settings().count(Node.Role.PLANNER, null)).isEqualTo(3);
    assertThat(folder.settingsFile()).content().contains("# ours");
    assertThat(folder.load().secrets()).isEqualTo(secrets);
    assertThatThrownBy(() -> new Layout(null, 4, null, null, null, null, Map.of()).applyTo(folder))
        .hasMessageStartingWith("--shards is 4");
  }

  @Test
  void aTestStoreGetsOneGatewayByDefault() {
    new Layout(null, null, null, null, null, ports.first(), Map.of()).applyTo(folder);
    int production = folder.settings().count(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    assertThat(production).isGreaterThan(1);

    new Layout(production, null, null, null, null, null, Map.of()).applyTo(folder);
    assertThat(folder.settings().count(Node.Role.GATEWAY, Node.Side.TEST)).isOne();
  }

  @Test
  void eachTestDatabaseIsATestSideOfItsOwn() {
    new Layout(2, null, null, null, 2, ports.first(), Map.of()).applyTo(folder);
    new Layout(2, 3, null, null, 3, null, Map.of()).applyTo(folder);

    assertThat(folder.load().cluster().testDatabases())
        .extracting(side -> side.nodes(Node.Role.STORE, Node.Side.TEST).getLast().name())
        .containsExactly("test-store-3", "test2-store-3", "test3-store-3");
    assertThat(folder.load().cluster().nodes(Node.Role.STORE, Node.Side.TEST)).hasSize(3);
    assertThatThrownBy(() -> new Layout(null, null, null, null, 2, null, Map.of()).applyTo(folder))
        .hasMessageStartingWith("the cluster has 3 test databases");
  }

  @Test
  void anotherTestServerIsAnEditAndNotAnotherCluster() {
    var servers = new EnumMap<Node.Side, PostgresUrl>(Node.Side.class);
    servers.put(Node.Side.PRODUCTION, PostgresUrl.parse("postgresql://app@old/x", "--production"));
    servers.put(Node.Side.TEST, PostgresUrl.parse("postgresql://app:secret@new/x", "--test"));
    new Layout(null, null, null, null, null, ports.first(), servers).applyTo(folder);

    servers.put(Node.Side.TEST, PostgresUrl.parse("postgresql://app@newer/x", "--test"));
    new Layout(null, null, null, null, null, null, servers).applyTo(folder);
    assertThat(folder.load().cluster().postgresUrls())
        .as("the old server's password is not sent to the new one")
        .containsEntry(Node.Side.TEST, "postgresql://app@newer/x");

    servers.put(
        Node.Side.PRODUCTION, PostgresUrl.parse("postgresql://app@other/x", "--production"));
    assertThatThrownBy(
            () -> new Layout(null, null, null, null, null, null, servers).applyTo(folder))
        .hasMessageContainingAll("other", "run `reprise down` and edit it");
  }
}
