package reprise.host;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.host.TestHosts.on;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.model.Hashes;
import reprise.runtime.Address;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.sim.Simulation;

class HostTest {
  @AutoClose private final TestHosts hosts = new TestHosts();
  @TempDir private Path folder;

  @Test
  void tasksAndTimersRunInOrderOnTheLoop() {
    Env env = hosts.loop(folder);
    var seen = new ArrayList<String>();
    on(
        env,
        () -> {
          env.execute(() -> seen.add("first"));
          env.execute(() -> seen.add("second"));
          env.schedule(ofMillis(1), () -> seen.add("cancelled")).cancel();
          return Futures.sleep(env, ofMillis(5))
              .thenCompose(_ -> env.offload(() -> seen.add(Thread.currentThread().getName())))
              .thenApply(_ -> seen.add(Thread.currentThread().getName()));
        });
    assertThat(seen).containsExactly("first", "second", "worker", "test");
  }

  @Test
  void anExceptionThatEscapesATaskIsACrash() {
    Host host = hosts.host(folder, "secret", hosts.node("127.0.0.1", 0));
    Env env = host.startLoop("buggy");
    Futures.detach(env, CompletableFuture.failedFuture(new ArithmeticException()));
    assertThat(host.crashed().join()).hasCauseInstanceOf(ArithmeticException.class);
  }

  @Test
  void theRealDiskAndTheSimulatedOneAgree() {
    Env real = hosts.loop(folder);
    for (int seed = 0; seed < 10; seed++) {
      int fixed = seed;
      var sim = new Simulation(seed);
      assertThat(on(real, () -> exercise(real.disk(), fixed)))
          .isEqualTo(sim.await(exercise(sim.client("node").disk(), seed)));
    }
  }

  /** Random calls that do not wait for each other, and then all that can be seen of them. */
  private static CompletableFuture<String> exercise(Disk disk, int seed) {
    var random = new Random(seed);
    Disk.File file = disk.open("a/b/draft");
    for (int step = 0; step < 30; step++) {
      var bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 3 << 20 : 100)];
      random.nextBytes(bytes);
      if (random.nextInt(5) == 0) {
        file.truncate(random.nextInt(5000));
      } else {
        file.write(random.nextInt(3000), bytes);
      }
    }
    long size = file.size();
    return file.sync()
        .thenCompose(_ -> file.read(7, 4 << 20))
        .thenApply(
            bytes -> {
              file.close();
              disk.rename("a/b/draft", "a/c/final");
              String listed =
                  disk.list("") + " " + disk.list("a") + disk.list("a/c") + disk.list("x");
              disk.delete("a");
              return size + " " + Hashes.of(bytes) + listed + disk.list("");
            });
  }

  @Test
  void filesArePrivateAndStayInTheDataFolder() throws IOException {
    Disk disk = hosts.loop(folder).disk();
    disk.open("a/file").close();
    assertThat(permissions("data/a")).isEqualTo("rwx------");
    assertThat(permissions("data/a/file")).isEqualTo("rw-------");
    assertThatThrownBy(() -> disk.open("../file")).hasMessageContaining("out of the data folder");
  }

  @Test
  void aDataFolderThatHasMovedTakesNoMoreWrites() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    Env env = hosts.loop(folder);
    Disk.File file = env.disk().open("file");
    Files.move(data, folder.resolve("moved"));
    assertThatThrownBy(() -> env.disk().open("next")).hasMessageContaining("has been moved");
    Files.createDirectory(data);
    assertThatThrownBy(() -> on(env, file::sync)).hasMessageContaining("has been moved");
    assertThat(data).isEmptyDirectory();
  }

  private String permissions(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name)));
  }

  @Test
  void aFolderServesOneNodeOfOneClusterAndSurvivesADamagedStamp() throws IOException {
    new NodeFolder(folder, "c1", "recorder-1").close();
    assertThatThrownBy(() -> new NodeFolder(folder, "c1", "recorder-2"))
        .hasMessageContaining("node recorder-1 of cluster c1");
    assertThatThrownBy(() -> new NodeFolder(folder, "c2", "recorder-1"))
        .hasMessageContaining("belongs to another node");

    Path stamp = folder.resolve("identity");
    String intact = Files.readString(stamp);
    Files.writeString(stamp, intact.replace("c1\n", "d1\n"));
    new NodeFolder(folder, "c1", "recorder-1").close();
    assertThat(stamp).hasContent(intact);
  }

  @Test
  void metricsAddUpAcrossLoopsAndHealthSeesAStuckOne() throws Exception {
    Node node = hosts.node("127.0.0.1", 0);
    Host host = hosts.host(folder, "secret", node);
    Env env = host.startLoop("one");
    env.metrics().counter("requests", "Requests", () -> 2);
    env.fork("two").metrics().counter("requests", "Requests", () -> 3);
    var ready = new AtomicBoolean();
    try (var _ = new Monitor(host, node.http(), ready::get)) {
      assertThat(get(node.http(), "/metrics")).contains("reprise_requests_total 5");
      assertThat(get(node.http(), "/health")).isEqualTo("503 starting\n");
      ready.set(true);
      assertThat(get(node.http(), "/health")).isEqualTo("200 ok\n");
      var release = new CompletableFuture<Boolean>();
      env.execute(release::join);
      assertThat(get(node.http(), "/health")).isEqualTo("503 stuck\n");
      release.complete(true);
    }
  }

  private static String get(Address address, String path) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create("http://" + address + path))
              .timeout(Duration.ofMinutes(1));
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }
}
