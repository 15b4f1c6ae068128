package reprise.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import reprise.model.Codec;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/**
 * Times the serial steps that a replay's critical path is made of. Arguments: polling times, µs.
 */
final class HopBenchmark {
  private static final Method<Long, Long> ECHO = Method.of("echo", Codec.LONG, Codec.LONG);
  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final Duration TIMED = Duration.ofSeconds(2);

  private HopBenchmark() {}

  static void main(String[] pollingTimes) throws IOException {
    for (String micros : pollingTimes) {
      Path folder = Files.createTempDirectory("reprise-hops");
      var credentials =
          new Credentials("secret", new Cluster("test", folder, List.of(), "", Map.of()), null);
      var polling = Duration.of(Long.parseLong(micros), ChronoUnit.MICROS);
      System.out.println("polling for " + micros + " us");
      try (var ports = FreePorts.claim();
          var host = new Host(folder, credentials, polling)) {
        measureAll(
            host.startLoop("client"),
            host.startLoop("server"),
            new Address("127.0.0.1", ports.first()));
      }
      PrivateFiles.delete(folder);
    }
  }

  private static void measureAll(Env env, Env server, Address address) {
    TestHosts.on(server, () -> new RpcServer(server).answer(ECHO, n -> n).listen(address));
    var client = new RpcClient(env, address);
    Disk.File file = env.disk().open("log");
    TestHosts.on(env, () -> file.write(0, new byte[1 << 20]).thenCompose(_ -> file.sync()));
    var record = new byte[256];
    measure("round trip", env, () -> client.call(ECHO, 1L, TIMED));
    measure("offload", env, () -> env.offload(() -> 1));
    measure("timer of 100 us", env, () -> Futures.sleep(env, Duration.ofNanos(100_000)));
    measure("write", env, () -> file.write(0, record));
    measure(
        "write and sync",
        env,
        () -> file.write(0, record).thenCombine(file.sync(), (done, _) -> done));
  }

  private static void measure(String name, Env env, Supplier<CompletableFuture<?>> step) {
    var nanos = new Histogram(3);
    for (Duration time : List.of(WARM_UP, TIMED)) {
      nanos.reset();
      long end = env.nanoTime() + time.toNanos();
      TestHosts.on(
          env,
          () ->
              Futures.repeat(
                  () -> {
                    long start = env.nanoTime();
                    return step.get()
                        .thenApply(
                            _ -> {
                              nanos.recordValue(env.nanoTime() - start);
                              return env.nanoTime() < end;
                            });
                  }));
    }
    System.out.printf(
        "  %-16s p50 %6.1f  mean %6.1f  p99 %7.1f us%n",
        name,
        nanos.getValueAtPercentile(50) / 1e3,
        nanos.getMean() / 1e3,
        nanos.getValueAtPercentile(99) / 1e3);
  }
}
