package reprise.store.consensus;

import static reprise.host.TestHosts.on;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.host.Host;
import reprise.host.TestHosts;
import reprise.runtime.Address;
import reprise.runtime.Callee;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;

/**
 * Prints the mean time of a commit in a chain of them, alone and beside an entry a millisecond that
 * nobody waits for. Three voters and three readers share this machine. Its argument is a new
 * folder.
 */
final class LogBenchmark implements Voter.Listener {
  private static final int COMMITS = 1500;
  private static final byte[] PAYLOAD = new byte[1000];
  private static final Duration BETWEEN_COMMITS = Duration.ofNanos(100_000);
  private static final Log.Sizes SIZES = new Log.Sizes(32 << 20, 32 << 20, 384 << 20);

  private final Env env;
  private final CompletableFuture<LogBenchmark> elected;
  private Leader leader;
  private long awaited = Long.MAX_VALUE;
  private long sent;
  private long nanos;
  private int left;
  private CompletableFuture<Long> meanMicros;

  private LogBenchmark(Env env, CompletableFuture<LogBenchmark> elected) {
    this.env = env;
    this.elected = elected;
  }

  public static void main(String[] arguments) {
    try (var hosts = new TestHosts()) {
      List<Node> nodes = IntStream.range(0, 6).mapToObj(i -> hosts.node("127.0.0.1", i)).toList();
      List<Address> addresses = nodes.stream().map(Node::control).toList();
      var elected = new CompletableFuture<LogBenchmark>();
      for (int i = 0; i < Voter.COUNT; i++) {
        Path folder = Path.of(arguments[0], "voter-" + i);
        start(
            hosts.host(folder, "secret", nodes.get(i), Duration.ofNanos(500_000)),
            addresses,
            i,
            elected);
      }
      LogBenchmark it = elected.join();
      on(
          it.env,
          () -> {
            addresses
                .subList(Voter.COUNT, 6)
                .forEach(at -> it.leader.addReader(new Callee(at, "")));
            return it.chain(false);
          });
      for (int round = 0; round < 5; round++) {
        System.out.printf(
            "%d us alone, %d us beside other entries%n",
            on(it.env, () -> it.chain(false)), on(it.env, () -> it.chain(true)));
      }
    }
  }

  private static void start(
      Host host, List<Address> addresses, int number, CompletableFuture<LogBenchmark> elected) {
    Env reader = host.startLoop("shard");
    on(
        reader,
        () ->
            new RpcServer(reader)
                .answerAs("")
                .answer(Messages.APPEND, it -> new Messages.Ack(0, true, it.endIndex()))
                .listen(addresses.get(Voter.COUNT + number)));
    Env env = host.startLoop("loop");
    Address self = addresses.get(number);
    List<Callee> others =
        addresses.stream()
            .limit(Voter.COUNT)
            .filter(it -> !it.equals(self))
            .map(it -> new Callee(it, ""))
            .toList();
    on(
        env,
        () -> {
          var server = new RpcServer(env).answerAs("");
          return new Voter(env, self.host(), others, SIZES, false, new LogBenchmark(env, elected))
              .start(server)
              .thenCompose(_ -> server.listen(self));
        });
  }

  private CompletableFuture<Long> chain(boolean beside) {
    meanMicros = new CompletableFuture<>();
    left = COMMITS;
    nanos = 0;
    commit();
    if (beside) {
      appendUntil(meanMicros);
    }
    return meanMicros;
  }

  private void appendUntil(CompletableFuture<Long> end) {
    if (!end.isDone()) {
      leader.append(false, PAYLOAD);
      env.schedule(Duration.ofMillis(1), () -> appendUntil(end));
    }
  }

  private void commit() {
    sent = env.nanoTime();
    awaited = leader.append(false, PAYLOAD);
  }

  @Override
  public void committed() {
    if (leader != null && leader.commitIndex() >= awaited) {
      awaited = Long.MAX_VALUE;
      nanos += env.nanoTime() - sent;
      if (--left > 0) {
        env.schedule(BETWEEN_COMMITS, this::commit);
      } else {
        meanMicros.complete(nanos / COMMITS / 1000);
      }
    }
  }

  @Override
  public void elected(Leader won) {
    leader = won;
    won.append(true, PAYLOAD);
    elected.complete(this);
  }

  @Override
  public void crowded(Theft theft) {}

  @Override
  public void deposed() {
    throw new IllegalStateException("the leader changed");
  }
}
