package reprise.vault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;

/** One fault at a time, each set up exactly. */
class VaultTest {
  private static final byte[] BLOB = blob(0, 5000);

  private final SimVault vault = new SimVault(7);
  private final Simulation sim = vault.sim;
  private final Vault client = vault.client("client");

  @Test
  void listsReadsAndDeletes() {
    for (String key : List.of("b/2", "a", "b/1")) {
      sim.await(client.put("x/y z", key, BLOB));
    }
    sim.await(client.put("other", "empty", new byte[0]));
    assertThat(sim.await(client.keys("x/y z", "b/"))).containsExactly("b/1", "b/2");
    assertThat(sim.await(client.folders("x/"))).containsExactly("x/y z");
    assertThat(sim.await(client.get("other", "empty"))).hasValue(new byte[0]);
    assertThat(sim.await(client.get("x/y z", "b"))).isEmpty();
    assertThat(sim.await(client.get("x/y z", "a", 3))).hasValue(Arrays.copyOf(BLOB, 3));
    vault.assertFails(Failure.Kind.FAILED, "other bytes", client.put("x/y z", "a", blob(1, 10)));
    vault.assertFails(Failure.Kind.BAD_INPUT, "cannot name", client.put("..", "a", BLOB));

    sim.await(client.delete("x/y z"));
    assertThat(sim.await(client.folders(""))).containsExactly("other");
    vault.assertFails(Failure.Kind.REFUSED, "deleted", client.put("x/y z", "c", BLOB));
    assertThat(vault.bytesOnDisk(0)).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3 << 20, 7 << 19})
  void aSmallHeapGetsALongBlobInPieces(int length) {
    Vault small = vault.client("small");
    sim.machine("small").setHeap(32 << 20);
    byte[] blob = blob(2, length);
    sim.await(client.putRecomputable("f", Map.of("long", blob)));

    assertThat(sim.await(small.get("f", "long"))).hasValue(blob);
    assertThat(vault.recorders.stream().mapToDouble(it -> it.metric("recorder_read_bytes")).sum())
        .as("each of four pieces is cut from a verified copy")
        .isEqualTo(4.0 * length);
    assertThat(sim.await(small.get("f", "long", 5, length - 7)))
        .hasValue(Arrays.copyOfRange(blob, 5, length - 7));
    assertThat(sim.await(small.get("f", "none"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "isolate", "full", "slow"})
  void oneFailedRecorderCostsWritersNothingAndReadersAHedge(String fault) {
    Map<String, byte[]> blobs = blobs(60);
    sim.await(client.putRecomputable("before", blobs));
    Machine failed = vault.recorder(1);
    switch (fault) {
      case "kill" -> failed.kill();
      case "pause" -> failed.pause();
      case "isolate" -> sim.network().isolate(failed);
      case "full" -> failed.disk().setFull(true);
      default -> failed.disk().setDelay(Duration.ofSeconds(2));
    }
    blobs.forEach((key, bytes) -> sim.await(client.put("f", key, bytes), Duration.ofMillis(50)));
    blobs.forEach(
        (key, bytes) ->
            assertThat(sim.await(client.get("before", key), Duration.ofMillis(250)))
                .hasValue(bytes));
    sim.await(client.putRecomputable("after", blobs), Duration.ofMillis(600));
    blobs.forEach(
        (key, bytes) ->
            assertThat(sim.await(client.get("after", key), Duration.ofMillis(250)))
                .hasValue(bytes));

    vault.settle();
    sim.runFor(Duration.ofSeconds(30));
    assertThat(blobs.keySet()).allMatch(key -> vault.holds(1, "f", key));
  }

  @Test
  void recomputableBlobsTakeTwoCopiesSpreadEvenlyAndOutliveARestart() {
    Map<String, byte[]> blobs = blobs(900);
    sim.await(client.putRecomputable("plan", blobs));
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    blobs.forEach((key, bytes) -> assertThat(sim.await(client.get("plan", key))).hasValue(bytes));
    for (int recorder = 0; recorder < 3; recorder++) {
      assertThat(vault.bytesOnDisk(recorder)).isBetween(550_000L, 700_000L);
      assertThat(vault.recorder(recorder).metric("recorder_read_bytes"))
          .isBetween(250_000L, 350_000L);
    }
    assertThat(sim.await(client.keysHeldTwice("plan"))).isEqualTo(blobs.keySet());
    vault.recorder(0).kill();
    assertThat(sim.await(client.keysHeldTwice("plan"))).hasSizeBetween(250, 350);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTornRecomputableBlobIsNotListedAndCanBeWrittenAgain(boolean listFirst) {
    Map<String, byte[]> blobs = Map.of("torn", BLOB, "whole", blob(1, 100));
    sim.await(client.putRecomputable("plan", blobs));
    int home = new Protocol.Name("plan", "torn").home();
    vault.damage(home, BLOB);
    vault.damage((home + 1) % 3, BLOB);
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    if (listFirst) {
      assertThat(sim.await(client.keys("plan", ""))).containsExactly("whole");
    }
    sim.await(client.putRecomputable("plan", blobs));
    assertThat(sim.await(client.get("plan", "torn"))).hasValue(BLOB);
  }

  @Test
  void aPausedRecorderIsSentOnlySoMuch() {
    vault.recorder(2).pause();
    byte[] megabyte = blob(1, 1 << 20);
    for (int number = 0; number < 60; number++) {
      sim.await(client.put("f", "k" + number, megabyte));
    }
    vault.recorder(0).kill();
    vault.recorder(1).kill();
    vault.recorder(2).resume();
    sim.runFor(Duration.ofSeconds(5));
    assertThat(vault.bytesOnDisk(2) >> 20).isBetween(1L, 34L);
  }

  @Test
  void oneRecorderIsNotEnoughToConfirm() {
    vault.recorder(0).kill();
    vault.recorder(1).disk().setFull(true);
    vault.assertFails(Failure.Kind.UNREACHABLE, "No space left", client.put("f", "k", BLOB));
    assertThat(vault.recorder(1).disk().files()).hasSizeLessThan(5);
  }

  @Test
  void aFullDiskIsFreedByADelete() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    vault.recorder(0).disk().setFull(true);
    sim.await(client.delete("f"));
    sim.runFor(Duration.ofSeconds(1));
    assertThat(vault.bytesOnDisk(0)).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old", "a moment old", "damaged index"})
  void aRecorderThatLostDataIsNeitherBelievedNorCountedWhileTheOtherHolderIsAway(String loss) {
    SimDisk disk = vault.recorder(0).disk();
    SimDisk.Image old = disk.save();
    sim.await(client.put("f", "earlier", BLOB));
    vault.settle();
    vault.recorder(2).kill();
    SimDisk.Image recent = disk.save();
    sim.await(client.put("g", "k", BLOB));
    sim.runFor(Duration.ofSeconds(1));
    vault.recorder(1).kill();
    switch (loss) {
      case "empty" -> disk.wipe();
      case "old" -> disk.putBack(old);
      case "a moment old" -> disk.putBack(recent);
      default -> disk.flipByte(file -> file.startsWith("blobs/g/") && file.endsWith(".index"));
    }
    for (int restarts = 0; restarts < 2; restarts++) {
      vault.recorder(0).restart();
      vault.recorder(2).restart();
      sim.runFor(Duration.ofMinutes(1));
      vault.assertFails(Failure.Kind.UNREACHABLE, "recorder-2", client.get("g", "k"));
      vault.assertFails(Failure.Kind.UNREACHABLE, "recorder-2", client.folders(""));
      vault.assertFails(
          Failure.Kind.UNREACHABLE, "waits for recorder-2", client.put("f", "later", BLOB));
      assertThat(sim.await(client.get("f", "earlier"))).hasValue(BLOB);
    }
    vault.settle();
    assertThat(IntStream.range(0, 3)).allMatch(recorder -> vault.holds(recorder, "g", "k"));
  }

  @Test
  void restartedRecordersNameTheOneTheyAwaitAndAnEmptyDiskIsEnoughForIt() {
    vault.recorder(2).kill();
    sim.await(client.put("f", "k", BLOB));
    vault.recorders.forEach(Machine::losePower);
    vault.recorder(0).start();
    vault.recorder(2).start();
    sim.runFor(Duration.ofMinutes(10));
    String advice =
        "catching up, and waits for recorder-2 (if that is lost, start it with an empty data"
            + " folder)";
    assertThat(vault.detail(0)).isEqualTo(advice);
    vault.assertFails(Failure.Kind.UNREACHABLE, advice, client.keys("f", ""));
    vault.assertFails(Failure.Kind.UNREACHABLE, advice, client.get("f", "none"));
    vault.assertFails(Failure.Kind.UNREACHABLE, advice, client.put("f", "later", BLOB));
    vault.assertFails(Failure.Kind.UNREACHABLE, advice, client.verify("f", List.of("k")));
    assertThat(sim.await(client.get("f", "k"), Duration.ofSeconds(1))).hasValue(BLOB);

    vault.recorder(1).disk().wipe();
    vault.recorder(1).start();
    assertThat(sim.await(client.keys("f", "k"), Duration.ofSeconds(8))).containsExactly("k");
    sim.await(client.put("f", "later", BLOB));
    vault.settle();
    assertThat(vault.detail(0)).isEmpty();
    assertThat(IntStream.range(0, 3)).allMatch(recorder -> vault.holds(recorder, "f", "k"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedRecorderWithAFullDiskIsNotMendedUntilItHasItsCopies(boolean fullFromTheStart) {
    Machine wiped = vault.recorder(0);
    SimDisk.Image withOnlyItsMarks = wiped.disk().save();
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    wiped.kill();
    if (fullFromTheStart) {
      wiped.disk().wipe();
    } else {
      wiped.disk().putBack(withOnlyItsMarks);
    }
    wiped.disk().setFull(true);
    wiped.start();
    sim.runFor(Duration.ofSeconds(5));
    for (int look = 0; look < 100; look++) {
      sim.runFor(Duration.ofMillis(70));
      assertThat(SimVault.isCurrent(wiped)).isFalse();
      assertThat(vault.detail(0)).contains("cannot write to its disk");
    }
    wiped.disk().setFull(false);
    sim.runUntil(() -> SimVault.isCurrent(wiped), Duration.ofSeconds(10));
    assertThat(vault.holds(0, "f", "k")).isTrue();
    assertThat(vault.detail(0)).isEmpty();
  }

  @Test
  void anAcknowledgementFromBeforeARestartDoesNotCount() {
    Machine writer = sim.machine("client");
    sim.await(client.put("f", "connect", BLOB));
    vault.settle();
    sim.network().cutOneWay(writer, vault.recorder(1));
    sim.network().cutOneWay(writer, vault.recorder(2));
    CompletableFuture<Done> put = client.put("f", "k", BLOB);
    sim.runFor(Duration.ofMillis(30));
    vault.recorder(0).disk().wipe();
    vault.recorder(0).start();
    sim.runUntil(() -> SimVault.isCurrent(vault.recorder(0)), Duration.ofSeconds(2));
    sim.network().heal();
    sim.network().isolate(vault.recorder(2));
    sim.await(put);
    assertThat(vault.holds(0, "f", "k") && vault.holds(1, "f", "k")).isTrue();
  }

  @Test
  void aDeletedFolderStaysDeletedWhenAnOldDiskReturns() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    SimDisk.Image old = vault.recorder(0).disk().save();
    sim.await(client.delete("f"));
    vault.recorder(0).disk().putBack(old);
    vault.recorders.forEach(Machine::restart);
    assertThat(sim.await(client.folders(""))).isEmpty();
    vault.settle();
    assertThat(sim.await(client.get("f", "k"))).isEmpty();
    assertThat(vault.bytesOnDisk(0)).isLessThan(1000);
  }

  @Test
  void anEarlierReleasesDiskIsRefusedOnceAllThreeHaveBeenUpgraded() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    var monday = IntStream.range(0, 3).mapToObj(this::withoutMarks).toList();
    sim.await(client.delete("f"));
    vault.settle();
    SimDisk.Image tuesday = withoutMarks(0);
    IntStream.range(0, 3).forEach(at -> vault.recorder(at).disk().putBack(monday.get(at)));
    vault.settle();

    vault.recorder(0).disk().putBack(tuesday);
    for (int start = 0; start < 2; start++) {
      vault.recorder(0).start();
      sim.runFor(Duration.ofSeconds(5));
      assertThat(sim.await(client.get("f", "k"))).hasValue(BLOB);
      assertThat(vault.recorder(0).isUp()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecorderMayBeUpgradedLongAfterTheOthers(boolean full) {
    vault.putOnOne(0, "f", "k", BLOB);
    sim.await(client.put("g", "k", BLOB));
    IntStream.range(0, 3).forEach(at -> vault.recorder(at).disk().putBack(withoutMarks(at)));
    for (int start = 0; start < 2; start++) {
      vault.recorder(1).restart();
      vault.recorder(2).restart();
      sim.runFor(Duration.ofSeconds(5));
      assertThat(sim.await(client.get("g", "k"))).hasValue(BLOB);
    }
    vault.recorder(0).disk().setFull(full);
    vault.recorder(0).start();
    sim.runFor(Duration.ofSeconds(5));
    assertThat(vault.recorders).allMatch(SimVault::isCurrent);
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    assertThat(sim.await(client.folders(""))).containsExactly("f", "g");
  }

  @Test
  void anUpgradeMayLosePowerAtAnyMoment() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    var before = IntStream.range(0, 3).mapToObj(this::withoutMarks).toList();
    for (int millis = 0; millis < 120; millis++) {
      IntStream.range(0, 3).forEach(at -> vault.recorder(at).disk().putBack(before.get(at)));
      if (millis % 2 == 1) {
        vault.recorder(0).disk().wipe();
      }
      vault.recorders.forEach(Machine::start);
      sim.runFor(Duration.ofMillis(millis));
      vault.recorders.forEach(Machine::losePower);
      vault.settle();
      assertThat(vault.holds(0, "f", "k")).isTrue();
    }
  }

  private SimDisk.Image withoutMarks(int recorder) {
    SimDisk.Image image = vault.recorder(recorder).disk().save();
    var files = new TreeMap<>(image.files());
    files.remove("marks");
    return new SimDisk.Image(files, image.folders());
  }

  @Test
  void aDiskFromBeforeARestoreOfAllIsRefusedWithItsDeletions() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    var monday = vault.recorders.stream().map(it -> it.disk().save()).toList();
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    sim.await(client.delete("f"));
    sim.await(client.put("g", "k", BLOB));
    vault.settle();
    SimDisk.Image tuesday = vault.recorder(0).disk().save();
    IntStream.range(0, 3).forEach(at -> vault.recorder(at).disk().putBack(monday.get(at)));
    vault.settle();

    vault.recorder(0).disk().putBack(tuesday);
    vault.recorder(0).start();
    sim.runFor(Duration.ofSeconds(5));
    assertThat(sim.await(client.folders(""))).containsExactly("f");
    assertThat(sim.await(client.get("f", "k"))).hasValue(BLOB);
    assertThat(vault.recorder(0).isUp()).isFalse();
    vault.recorder(0).disk().wipe();
    vault.settle();
    assertThat(vault.holds(0, "f", "k")).isTrue();
  }

  @Test
  void aRecorderCatchesUpBesideOneWhoseDiskIsFull() {
    vault.recorder(1).disk().setFull(true);
    vault.recorder(0).restart();
    sim.await(client.put("f", "k", BLOB));
  }

  @Test
  void verifyRepairsAnIndexThatWasDamagedSinceTheStart() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    vault.recorder(0).disk().flipByte(file -> file.endsWith(".index"));
    assertThat(sim.await(client.verify("f", List.of("k"))))
        .containsExactly(new Vault.Copies("k", 3, 1));
  }

  @Test
  void flippedBytesAreRepairedWhileOneCopyIsGood() {
    sim.await(client.put("f", "k", BLOB));
    vault.settle();
    int home = new Protocol.Name("f", "k").home();
    vault.damage(home, BLOB);
    assertThat(sim.await(client.get("f", "k"))).hasValue(BLOB);
    vault.settle();
    assertThat(vault.holds(home, "f", "k")).isTrue();

    vault.damage(0, BLOB);
    vault.damage(1, BLOB);
    sim.runFor(Duration.ofSeconds(5));
    assertThat(sim.await(client.verify("f", List.of("k", "none"))))
        .containsExactly(new Vault.Copies("k", 3, 2), new Vault.Copies("none", 0, 0));
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    assertThat(sim.await(client.verify("f", List.of("k"))))
        .containsExactly(new Vault.Copies("k", 3, 0));

    IntStream.range(0, 3).forEach(recorder -> vault.damage(recorder, BLOB));
    vault.assertFails(Failure.Kind.REFUSED, "no good copy is left of k in f", client.get("f", "k"));
    assertThat(sim.await(client.verify("f", List.of("k"))))
        .containsExactly(new Vault.Copies("k", 0, 0));
  }

  @Test
  void damageThatNobodyReadsIsRepairedBeforeTheNextCopyRots() {
    sim.await(client.put("gone", "blob", blob(1, 100)));
    sim.await(client.delete("gone"));
    sim.await(client.put("f", "blob", BLOB));
    vault.settle();
    for (int recorder = 0; recorder < 3; recorder++) {
      vault.damage(recorder, BLOB);
      vault.recorder(recorder).restart();
      sim.runFor(Duration.ofMinutes(11));
      assertThat(vault.recorder(recorder).metric("recorder_scrubs")).isOne();
    }
    assertThat(sim.await(client.get("f", "blob"))).hasValue(BLOB);
  }

  @Test
  void aDamagedIndexRecordCostsOnlyItsOwnBlob() {
    var out = new ByteWriter();
    IntStream.range(0, 3).forEach(number -> Records.write(out, body -> body.int32(number)));
    for (int at = 0; at < out.size(); at++) {
      byte[] file = out.toArray();
      file[at] ^= 0x40;
      int hit = at / (out.size() / 3);
      assertThat(Records.read(file).stream().map(ByteReader::int32))
          .isEqualTo(IntStream.range(0, 3).filter(number -> number != hit).boxed().toList());
    }
  }

  private static Map<String, byte[]> blobs(int count) {
    var blobs = new TreeMap<String, byte[]>();
    IntStream.range(0, count).forEach(number -> blobs.put("k" + number, blob(number, 1000)));
    return blobs;
  }

  private static byte[] blob(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
