package reprise.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import tools.jackson.databind.JsonNode;

/** The capture commands on real processes, while recorders fail. */
class CaptureIT {
  private static final String GATEWAY = "production-gateway-1";
  private static final List<String> RECORDERS = List.of("recorder-1", "recorder-2", "recorder-3");
  private static LocalCluster cluster;

  @BeforeAll
  static void up() {
    cluster =
        LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1").withWarmCommands();
    cluster.psql(GATEWAY, "CREATE TABLE t (id int PRIMARY KEY, body bytea)").expect(0);
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void aRecorderIsKilledAndThenWipedUnderLoadWithoutAGap() {
    cluster.json("capture", "start", "load");
    var served = new AtomicLong();
    var stopped = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> select(new byte[8], () -> served.incrementAndGet() > 0 && !stopped.get()));
    for (Runnable fault :
        List.<Runnable>of(
            () -> cluster.kill("recorder-1"),
            cluster::restartStopped,
            () -> cluster.wipe("recorder-2"),
            cluster::restartStopped)) {
      long before = confirmed("load");
      LocalCluster.awaitUntil("more is confirmed", () -> confirmed("load") > before);
      fault.run();
    }
    stopped.set(true);
    load.join();
    JsonNode capture = cluster.json("capture", "stop", "load");
    assertThat(capture.get("state").asString()).isEqualTo("complete");
    assertThat(capture.get("requests").asLong()).isEqualTo(served.get());

    cluster.wipe("recorder-3");
    assertThat(cluster.run("capture", "export", "load").expect(0).out())
        .hasLineCount((int) served.get());
    cluster.restartStopped();
    cluster.json("capture", "delete", "load");
    LocalCluster.awaitUntil(
        "the disks are free",
        () -> RECORDERS.stream().allMatch(name -> dataFiles(name, "load").isEmpty()));
  }

  @Test
  void twoRecordersGonePastTheBufferMakeAGapAndClientsCarryOn() {
    cluster.json("capture", "start", "gap");
    cluster.kill("recorder-1");
    cluster.kill("recorder-2");
    byte[] noise = new byte[1 << 20];
    var random = new Random(1);
    var megabytes = new AtomicInteger();
    select(
        noise,
        () -> {
          random.nextBytes(noise);
          return megabytes.incrementAndGet() < 90;
        });
    cluster.restartStopped();
    JsonNode capture = cluster.run("capture", "stop", "gap", "--json").expect(3).json();
    assertThat(capture.get("state").asString()).isEqualTo("gap");
    JsonNode gap = capture.get("gaps").get(0);
    assertThat(gap.get("cause").asString()).contains(GATEWAY, "buffer");
    assertThat(Instant.parse(gap.get("from").asString()))
        .isBefore(Instant.parse(gap.get("to").asString()));
    assertThat(cluster.run("plan", "gap").expect(3).err()).contains("has a gap", "buffer");
    cluster.run("replay", "gap").expect(3);
    cluster.json("capture", "delete", "gap");
  }

  @Test
  void damageIsRepairedFromAnotherCopyOrRefusedByName() throws IOException {
    Path lines = cluster.folder().resolve("damaged.jsonl");
    Files.write(
        lines,
        new Random(1)
            .longs(20_000)
            .mapToObj(
                "{\"ts\": %1$d, \"session\": 1, \"type\": \"read\", \"objects\": [\"%1$d\"]}"
                    ::formatted)
            .toList());
    cluster.json("capture", "import", "damaged", lines.toString());
    String whole = cluster.run("capture", "export", "damaged").expect(0).out();
    LocalCluster.awaitUntil(
        "all three have it", () -> verify("damaged").get("fewest_copies").asInt() == 3);

    flipByteNearTheEnd("recorder-1");
    try (var file =
        new RandomAccessFile(dataFiles("recorder-2", "damaged").getLast().toFile(), "rw")) {
      file.setLength(file.length() / 2);
    }
    assertThat(verify("damaged").get("repaired").asInt()).isPositive();
    assertThat(cluster.run("capture", "export", "damaged").expect(0).out()).isEqualTo(whole);

    cluster.json("capture", "delete", "damaged");
    cluster.json("capture", "import", "damaged", lines.toString());
    LocalCluster.awaitUntil(
        "all three have it", () -> verify("damaged").get("fewest_copies").asInt() == 3);
    for (String recorder : RECORDERS) {
      try (var file =
          new RandomAccessFile(dataFiles(recorder, "damaged").getLast().toFile(), "rw")) {
        for (long at = 50_000; at < file.length() - 50_000; at += 10_000) {
          flip(file, at);
        }
      }
    }
    assertThat(cluster.run("capture", "verify", "damaged").expect(3).out())
        .contains("no good copy is left of block/import/");
    assertThat(cluster.run("plan", "damaged").expect(3).err())
        .contains("no good copy is left of block/import/");
  }

  @Test
  void anEmptyCaptureIsInconclusiveAndAFileOfTheWrongKindGetsAReason() {
    cluster.json("capture", "start", "empty");
    assertThat(cluster.json("capture", "stop", "empty").get("requests").asLong()).isZero();
    assertThat(cluster.run("replay", "empty").expect(4).out())
        .contains("INCONCLUSIVE", "no request to compare", "Final state: equal");
    assertThat(cluster.run("capture", "import", "wrong", "cluster.toml").expect(2).err())
        .contains("line 1: expected a JSON object");
    assertThat(cluster.run("capture", "import", "wrong", "missing.jsonl").expect(2).err())
        .contains("missing.jsonl");
    cluster.run("capture", "show", "wrong").expect(2);
    assertThat(cluster.run("capture", "import", "blank", "/dev/null").expect(0).err())
        .contains("blank is empty");
  }

  @Test
  void anImportedExportPlansToTheSameGraphAndCannotBeReplayed() throws IOException {
    cluster.json(
        "generate",
        "made",
        "--workload",
        "hot-table",
        "--requests",
        "20000",
        "--seed",
        "1",
        "--tables",
        "4",
        "--rows",
        "500",
        "--sessions",
        "100");
    Path lines = cluster.folder().resolve("made.jsonl");
    Files.writeString(lines, cluster.run("capture", "export", "made").expect(0).out());
    assertThat(cluster.json("capture", "import", "copy", lines.toString()).get("requests"))
        .isEqualTo(cluster.json("capture", "show", "made").get("requests"));
    cluster.json("plan", "made");
    cluster.json("plan", "copy");
    assertThat(cluster.run("graph", "copy").expect(0).out())
        .isNotEmpty()
        .isEqualTo(cluster.run("graph", "made").expect(0).out());
    assertThat(cluster.run("replay", "copy").expect(3).out()).contains("import");
  }

  /** Each run of the statement is one request. */
  private static void select(byte[] body, BooleanSupplier again) {
    try (Connection connection = cluster.connect(GATEWAY);
        PreparedStatement select = connection.prepareStatement("SELECT id FROM t WHERE body = ?")) {
      do {
        select.setBytes(1, body);
        select.executeQuery().close();
      } while (again.getAsBoolean());
    } catch (SQLException failed) {
      throw new AssertionError(failed);
    }
  }

  private static long confirmed(String name) {
    return cluster.json("capture", "show", name).get("requests").asLong();
  }

  private static JsonNode verify(String name) {
    return cluster.json("capture", "verify", name);
  }

  private static void flipByteNearTheEnd(String recorder) throws IOException {
    try (var file = new RandomAccessFile(dataFiles(recorder, "damaged").getLast().toFile(), "rw")) {
      flip(file, file.length() - 10);
    }
  }

  private static void flip(RandomAccessFile file, long at) throws IOException {
    file.seek(at);
    int value = file.read();
    file.seek(at);
    file.write(~value);
  }

  private static List<Path> dataFiles(String recorder, String capture) {
    return Stream.of(cluster.dir(recorder).resolve("data/blobs").toFile().listFiles())
        .filter(folder -> folder.getName().startsWith("capture%2F" + capture + "%2F"))
        .flatMap(folder -> Stream.ofNullable(folder.listFiles()).flatMap(Stream::of))
        .filter(file -> file.getName().endsWith("durable.data"))
        .map(File::toPath)
        .sorted()
        .toList();
  }
}
