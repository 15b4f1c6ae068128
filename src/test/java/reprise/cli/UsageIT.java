package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;

/** What users see when they get something wrong. No node is started. */
class UsageIT {
  @AutoClose private final LocalCluster cluster = new LocalCluster();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          statsu                                   | Did you mean: reprise status
          up --agnets 3                            | --agnets
          up --agents many                         | is not a whole number
          up --agents 0                            | --agents must be from 1
          up --shards 2                            | --shards must be from 3
          up --base-port 65530                     | choose a lower --base-port
          up --production postgresql://u:hunter2@db/x --shards 3 | counts store nodes
          up postgresql://u:hunter2@db/x           | Unmatched argument
          up --production postgresql://u:1/hunter2@127.0.0.1/x --test x | %2F
          up --production postgresql://u@127.0.0.1:1/x?sslmod=require --test postgresql://u@127.0.0.1:1/x | parameter sslmod
          status                                   | there is no
          --cluster /dev/null status               | is not a folder
          demo --inject typo                       | there is no fault named
          """)
  void misuseIsNamedAndChangesNothing(String line, String complaint) {
    Ran ran = cluster.run(line.split(" ", -1)).expect(2);
    assertThat(ran.err()).contains(complaint).doesNotContain("\tat ", "hunter2");
    assertThat(ran.out()).isEmpty();
    assertThat(cluster.folder().resolve("cluster.toml")).doesNotExist();
  }

  @Test
  void sharedOptionsGoBeforeOrAfterTheCommandAndErrorsAreJsonToo() {
    for (Ran ran :
        List.of(
            cluster.run("--json", "--cluster", "elsewhere", "status"),
            cluster.run("status", "--cluster", "elsewhere", "--json"),
            cluster.run("--json", "status", "--elsewhere"))) {
      assertThat(ran.expect(2).json().get("error").asString()).contains("elsewhere");
      assertThat(ran.json().get("exit_code").asInt()).isEqualTo(2);
    }
  }

  @Test
  void aPortInUseIsNamedAndLeavesNoSettingsBehind() throws IOException {
    int port = cluster.basePort() + 7;
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(cluster.run("up", "--base-port", "" + cluster.basePort()).expect(2).err())
          .contains("port " + port + " is in use");
    }
    assertThat(cluster.folder().resolve("cluster.toml")).doesNotExist();
  }

  @Test
  void aServerThatIsNotThereLeavesNoSettingsBehind() {
    String url = "postgresql://app:hunter2@127.0.0.1:" + cluster.basePort() + "/orders";
    assertThat(cluster.run("up", "--production", url, "--test", url).expect(2).err())
        .contains("cannot log in", "--production")
        .doesNotContain("hunter2");
    assertThat(cluster.folder()).isEmptyDirectory();
  }

  @Test
  void helpIsACommandToo() {
    assertThat(cluster.run("help", "replay").expect(0).out()).contains("--speed");
  }

  @Test
  void theCompletionScriptLoadsInBash() throws IOException {
    Files.writeString(
        cluster.folder().resolve("script"), cluster.run("completion").expect(0).out());
    Ran loaded =
        cluster.startProgram(List.of("bash", "-c", ". ./script; complete -p reprise")).await();
    assertThat(loaded.expect(0).out()).contains("_complete_reprise");
  }
}
