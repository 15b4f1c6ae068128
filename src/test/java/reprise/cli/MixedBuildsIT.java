package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;

class MixedBuildsIT {
  private LocalCluster cluster;
  private Path otherBuild;

  @Test
  void anotherBuildIsRefusedAtOnceAndCanUpgradeWithoutAGap() throws IOException {
    try (var started = LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1")) {
      cluster = started;
      otherBuild = cluster.folder().resolve("other-build");
      Path classes = Path.of("target", "classes").toAbsolutePath();
      cluster.startProgram(List.of("cp", "-r", "" + classes, "" + otherBuild)).await().expect(0);
      Files.writeString(otherBuild.resolve("Added.class"), "a change");
      cluster.run("capture", "start", "it").expect(0);
      cluster.psql("production-gateway-1", "create table t (k int primary key)").expect(0);

      cluster.kill("agent-1");
      for (Ran refused :
          List.of(other("replay", "it"), other("capture", "stop", "it"), other("up"))) {
        assertThat(refused.expect(2).err()).contains("runs another build", "`reprise down`");
      }
      assertThat(cluster.hasProcess("agent-1")).isFalse();
      assertThat(other("status").expect(0).out()).contains("runs another build");

      assertThat(other("down").expect(3).err())
          .contains("production-gateway-1 is recording", "with that build", "--allow-gap");
      assertThat(cluster.hasProcess("recorder-1")).isTrue();

      other("drain", "production-gateway-1").expect(0);
      other("down").expect(0);
      other("up").expect(0);
      other("capture", "stop", "it").expect(0);
      other("replay", "it", "--speed", "max").expect(0);

      cluster.run("down").expect(0);
      assertThat(cluster.hasProcess("production-gateway-1")).isFalse();
    }
  }

  private Ran other(String... arguments) {
    List<String> command = Running.reprise(arguments);
    int classPath = command.indexOf("-cp") + 1;
    command.set(classPath, otherBuild + File.pathSeparator + command.get(classPath));
    return cluster.startProgram(command).await();
  }
}
