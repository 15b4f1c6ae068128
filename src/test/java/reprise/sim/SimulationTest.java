package reprise.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Codec;
import reprise.runtime.Address;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

class SimulationTest {
  private static final Address SERVER = new Address("server", 1);
  private static final Method<Long, Long> ECHO = Method.of("echo", Codec.LONG, Codec.LONG);

  private static final class Pair {
    final List<Long> heard = new ArrayList<>();
    final Simulation sim;
    final Machine server;
    final RpcClient client;

    Pair(long seed) {
      sim = new Simulation(seed);
      server =
          sim.machine(
              "server",
              env -> new RpcServer(env).answer(ECHO, n -> heard.add(n) ? n : 0).listen(SERVER));
      client = new RpcClient(sim.client("client"), SERVER);
    }

    CompletableFuture<Long> call(long number) {
      return client.call(ECHO, number, ofSeconds(60));
    }
  }

  @Test
  void aSeedDecidesEverything() {
    assertThat(traceOf(1)).isEqualTo(traceOf(1)).isNotEqualTo(traceOf(2));
  }

  private static long traceOf(long seed) {
    var pair = new Pair(seed);
    Futures.every(pair.sim.machine("client").env(), ofMillis(1), () -> pair.call(7));
    pair.sim.after(ofMillis(100), pair.server::losePower);
    pair.sim.after(ofMillis(200), pair.server::start);
    pair.sim.runFor(ofSeconds(1));
    return pair.sim.traceHash();
  }

  @Test
  void partitionsAndPausesDelayButKeepOrder() {
    for (long seed = 0; seed < 50; seed++) {
      var pair = new Pair(seed);
      pair.sim.await(pair.call(0));
      pair.sim.network().cutOneWay(pair.sim.machine("client"), pair.server);
      for (long number = 1; number < 20; number++) {
        pair.call(number);
        pair.sim.runFor(ofMillis(1));
      }
      pair.server.pause();
      pair.sim.network().heal();
      pair.sim.runFor(ofSeconds(3));
      assertThat(pair.heard).containsExactly(0L);
      pair.server.resume();
      pair.sim.await(pair.call(20));
      assertThat(pair.heard).isEqualTo(LongStream.rangeClosed(0, 20).boxed().toList());
    }
  }

  @Test
  void aKillIsNoticedButAPowerLossOnlyOnceTheMachineIsBack() {
    var pair = new Pair(1);
    pair.sim.await(pair.call(0));
    pair.server.kill();
    pair.sim.runUntil(pair.call(1)::isCompletedExceptionally, ofMillis(50));

    pair.server.start();
    pair.sim.await(pair.call(2));
    pair.server.losePower();
    CompletableFuture<Long> lost = pair.call(3);
    pair.sim.runFor(ofSeconds(2));
    assertThat(lost).isNotDone();
    pair.server.start();
    pair.sim.runUntil(lost::isCompletedExceptionally, ofSeconds(3));
  }

  @Test
  void powerLossKeepsSyncedBytesAndKeepsDropsOrTearsTheRest() {
    var synced = new byte[700];
    var unsynced = new byte[2000];
    Arrays.fill(synced, (byte) 1);
    Arrays.fill(unsynced, (byte) 2);
    var fates = new HashSet<String>();
    for (long seed = 0; seed < 100; seed++) {
      var sim = new Simulation(seed);
      Disk.File file = sim.client("node").disk().open("a/log");
      file.write(0, synced);
      file.sync();
      sim.await(file.write(synced.length, unsynced));
      sim.machine("node").losePower();
      byte[] left = sim.machine("node").disk().contents("a/log");
      assertThat(left).startsWith(synced);
      byte[] tail = Arrays.copyOfRange(left, synced.length, left.length);
      fates.add(tail.length == 0 ? "dropped" : Arrays.equals(tail, unsynced) ? "kept" : "torn");
    }
    assertThat(fates).containsExactlyInAnyOrder("dropped", "kept", "torn");
  }

  @Test
  void anOldDiskComesBackAndAFullOneFailsLaterSyncs() {
    var sim = new Simulation(1);
    Disk disk = sim.client("node").disk();
    Machine machine = sim.machine("node");
    sim.await(disk.open("a/b/one").write(0, new byte[] {1}));
    SimDisk.Image old = machine.disk().save();
    disk.rename("a/b", "a/c");
    assertThat(disk.list("a")).containsExactly("c");

    Disk.File file = disk.open("two");
    machine.disk().setFull(true);
    assertThatThrownBy(() -> sim.await(file.write(0, new byte[9])))
        .hasCauseInstanceOf(UncheckedIOException.class);
    machine.disk().setFull(false);
    assertThatThrownBy(() -> sim.await(file.sync())).hasCauseInstanceOf(UncheckedIOException.class);

    machine.disk().putBack(old);
    assertThat(machine.disk().files()).containsExactly("a/b/one");
  }

  @Test
  void aHaltIsACrashButAnyOtherExceptionFailsTheTestWithItsSeed() {
    var sim = new Simulation(42);
    Halt.node(sim.client("halting"), "the disk failed");
    sim.runFor(ofSeconds(1));
    assertThat(sim.machine("halting").isUp()).isFalse();

    Env buggy = sim.client("buggy");
    Futures.detach(buggy, CompletableFuture.failedFuture(new IllegalStateException()));
    assertThatThrownBy(() -> sim.runFor(ofSeconds(1))).hasMessageContaining("seed 42");
  }
}
