package reprise.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.harness.LocalCluster;
import tools.jackson.databind.JsonNode;

class PlanCommandsIT {
  @Test
  void plansAnImportAndPrintsItsGraph(@TempDir Path folder) throws IOException {
    Path stamps =
        Files.writeString(
            folder.resolve("stamps.jsonl"),
            """
            {"ts": 10, "session": 1, "type": "commit", "objects": ["a", "b"]}
            {"ts": 20, "session": 2, "type": "read", "objects": ["a"]}
            {"ts": 30, "session": 2, "type": "read", "objects": ["b"]}
            {"ts": 40, "session": 3, "type": "write", "objects": ["a"]}
            {"ts": 50, "session": 3, "type": "commit", "objects": ["a"]}
            {"ts": 60, "session": 4, "type": "read", "objects": ["a", "c"]}
            """);
    try (var cluster = LocalCluster.up("--agents", "1", "--gateways", "1").withWarmCommands()) {
      cluster.run("capture", "import", "c", stamps.toString()).expect(0);
      String edges = "1\t2\n1\t4\n2\t5\n5\t6\n";
      assertThat(cluster.run("graph", "c").expect(0).out()).isEqualTo(edges);

      JsonNode plan = cluster.json("plan", "c", "--chunks", "200", "--workers", "8");
      assertThat(Stream.of("requests", "edges", "critical_path").map(f -> plan.get(f).asLong()))
          .containsExactly(6L, 4L, 4L);
      assertThat(cluster.json("graph", "c")).hasToString("[[1,2],[1,4],[2,5],[5,6]]");

      cluster.pause("planner-1");
      cluster.kill("recorder-2");
      assertThat(cluster.json("plan", "c", "--chunks", "200", "--workers", "1").get("digest"))
          .isEqualTo(plan.get("digest"));
      cluster.resume("planner-1");

      assertThat(cluster.run("plan", "c", "--chunks", "0").expect(2).err()).contains("--chunks");
      assertThat(cluster.run("plan", "d").expect(2).err()).contains("no capture named d");
    }
  }
}
