package reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Codec;
import reprise.sim.Simulation;

class PausedCallerTest {
  private static final Method<Long, byte[]> READ = Method.of("read", Codec.LONG, Codec.BYTES);
  private static final Address SERVER = new Address("server", 1);

  @Test
  void answersDoNotPileUpForAPausedCallerAndAllArriveOnceItWakes() {
    var sim = new Simulation(1);
    var answered = new AtomicInteger();
    sim.machine(
        "server",
        env ->
            new RpcServer(env)
                .answer(
                    READ,
                    number -> {
                      answered.incrementAndGet();
                      return new byte[100_000 + number.intValue()];
                    })
                .listen(SERVER));
    var client = new RpcClient(sim.client("caller"), SERVER);
    sim.runFor(Duration.ofSeconds(1));
    var replies =
        LongStream.range(0, 500)
            .mapToObj(i -> client.call(READ, i, Duration.ofMinutes(1)))
            .toList();
    sim.runUntil(() -> answered.get() > 0, Duration.ofSeconds(1));
    sim.machine("caller").pause();
    sim.runFor(Duration.ofSeconds(10));
    assertThat(answered.get()).isLessThan(50);
    sim.machine("caller").resume();
    for (int i = 0; i < replies.size(); i++) {
      assertThat(sim.await(replies.get(i))).hasSize(100_000 + i);
    }
  }

  @Test
  void largeAnswersWaitForRoomAndAPausedCallerHoldsBackOnlyItself() {
    int bytes = 1 << 20;
    var sim = new Simulation(1);
    var working = new AtomicInteger();
    var most = new AtomicInteger();
    sim.machine(
        "server",
        env ->
            new RpcServer(env)
                .onLarge(
                    READ,
                    _ -> bytes,
                    _ -> {
                      most.accumulateAndGet(working.incrementAndGet(), Math::max);
                      return Futures.sleep(env, Duration.ofMillis(10))
                          .thenApply(
                              _ -> {
                                working.decrementAndGet();
                                return new byte[bytes];
                              });
                    })
                .listen(SERVER));
    sim.machine("server").setHeap(16L * bytes);
    var replies = new ArrayList<CompletableFuture<byte[]>>();
    for (int caller = 0; caller < 8; caller++) {
      var client = new RpcClient(sim.client("caller " + caller), SERVER);
      sim.runFor(Duration.ofSeconds(1));
      for (long i = 0; i < 8; i++) {
        CompletableFuture<byte[]> reply = client.call(READ, i, Duration.ofMinutes(1));
        if (caller >= 4) {
          replies.add(reply);
        }
      }
      if (caller < 4) {
        sim.runFor(Duration.ofMillis(5));
        sim.machine("caller " + caller).pause();
      }
    }
    replies.forEach(reply -> assertThat(sim.await(reply)).hasSize(bytes));
    assertThat(most.get()).isBetween(1, 2);
  }
}
