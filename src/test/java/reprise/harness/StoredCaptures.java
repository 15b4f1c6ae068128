package reprise.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The captures that earlier releases made, each folder with one recorder's files. */
public final class StoredCaptures {
  private StoredCaptures() {}

  /** Gives them to a cluster that has none. */
  public static void load(LocalCluster cluster, List<Path> folders) throws IOException {
    cluster.kill("recorder-1");
    for (Path stored : folders) {
      try (Stream<Path> files = Files.walk(stored.resolve("blobs"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Path copy = cluster.dir("recorder-1").resolve("data").resolve(stored.relativize(file));
          Files.createDirectories(copy.getParent());
          Files.write(copy, Files.readAllBytes(file));
        }
      }
    }
    cluster.restartStopped();
    LocalCluster.awaitUntil("they are listed", () -> !cluster.json("capture", "list").isEmpty());
  }
}
