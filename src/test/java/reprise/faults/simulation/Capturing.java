package reprise.faults.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.Streams;
import reprise.faults.ListClient;
import reprise.faults.WireConnection;
import reprise.faults.Witness;
import reprise.faults.check.Fact;
import reprise.gateway.Drain;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.sim.Machine;
import reprise.store.backend.RandomClient;
import reprise.vault.Vaults;

/** Takes one capture under load and faults. */
final class Capturing {
  /** Clients stop by themselves past this many transactions, so that a seed stays small. */
  private static final int MOST_TRANSACTIONS = 600;

  /** What the faults may strike. */
  enum Scope {
    ONE_RECORDER,
    ALL_BUT_GATEWAYS,
    EVERYTHING
  }

  private final World world;
  private final Mayhem mayhem;
  private final Operator operator;
  private final String name;
  private final Scope scope;
  private final Machine loneRecorder;
  private final Duration length;
  private int transactionsLeft = MOST_TRANSACTIONS;
  private boolean stopped;
  private BigRows bigRows;

  Capturing(World world, Mayhem mayhem, Operator operator, String name, Scope scope) {
    this.world = world;
    this.mayhem = mayhem;
    this.operator = operator;
    this.name = name;
    this.scope = scope;
    loneRecorder = world.pick(mayhem.recorders.members);
    length = world.millisBetween(100, 5000);
  }

  Manifest run() {
    world.tell("capturing for " + length + " with faults in " + scope);
    CompletableFuture<?> clients = startClients();
    if (world.smallHeaps) {
      bigRows = new BigRows(world, world.sim.client("big-rows-" + name));
      bigRows.run(() -> !stopped);
    }
    world.sim.runFor(length.dividedBy(8));
    mayhem.spread(1, Duration.ofMillis(50), this::targets);
    long startCalled = world.now();
    operator.insist("capture start", this::start);
    long startReturned = world.now();
    Machine noise = startNoise();
    mayhem.spread(4, length, this::targets);
    if (world.shape.gateways() > 1 && world.oneIn(5)) {
      drainLastGateway();
    }
    world.sim.runFor(length);
    if (world.oneIn(3)) {
      Manifest soFar = operator.insist("capture show", env -> captures(env).get(name));
      Map<String, Long> confirmed =
          operator.insist(
              "capture show",
              env -> Streams.confirmed(Vaults.connect(env, world.cluster), soFar.folder()));
      new Survivors(world, mayhem.recorders).checkHold(soFar, confirmed);
    }
    mayhem.spread(2, Duration.ofMillis(100), this::targets);
    long stopCalled = world.now();
    Manifest capture = operator.insist("capture stop", this::stop);
    world.observer.record(
        new Fact.Window(name, startCalled, startReturned, stopCalled, world.now()));
    new Survivors(world, mayhem.recorders).checkHold(capture);
    mayhem.cease();
    transactionsLeft = 0;
    stopped = true;
    noise.kill();
    world.sim.await(clients);
    world.tell(capture);
    if (scope == Scope.ONE_RECORDER && world.history.all(Fact.Window.class).size() == 1) {
      checkUndisturbed(capture);
    }
    return capture;
  }

  /** Trouble with one recorder makes no gap, and production's clients never notice it. */
  private void checkUndisturbed(Manifest capture) {
    assertThat(capture.gaps()).as("%s: gaps with faults in one recorder", world.sim).isEmpty();
    assertThat(world.history.all(Fact.Transaction.class))
        .flatMap(Fact.Transaction::statements)
        .as("%s: statements with faults in one recorder", world.sim)
        .allMatch(it -> it.answered() - it.sent() < 200_000);
    for (Fact.Transaction transaction : world.history.all(Fact.Transaction.class)) {
      long began = transaction.statements().getFirst().sent();
      assertThat(transaction.statements())
          .as("%s: statements with faults in one recorder", world.sim)
          .allMatch(it -> it.sqlState().isEmpty() || gaveWay(it, began));
    }
  }

  private boolean gaveWay(Fact.Statement statement, long began) {
    return world.smallHeaps
        && statement.sqlState().equals(ListClient.TOO_OLD)
        && bigRows.outgrewASnapshot(began, statement.answered());
  }

  private List<Machine> targets() {
    if (scope == Scope.ONE_RECORDER) {
      return List.of(loneRecorder);
    }
    var targets = new ArrayList<>(mayhem.recorders.members);
    targets.addAll(world.machines(Role.STORE, Side.PRODUCTION));
    targets.addAll(operator.running());
    targets.addAll(operator.running());
    if (scope == Scope.EVERYTHING) {
      targets.addAll(world.machines(Role.GATEWAY, Side.PRODUCTION));
    }
    return targets;
  }

  private CompletableFuture<?> startClients() {
    int count = world.random.nextInt(2, 9);
    Env env = world.sim.client("clients-" + name);
    var load =
        new ListClient.Load(
            world.cluster.nodes(Role.GATEWAY, Side.PRODUCTION),
            WireConnection.dialer(env, world.cluster.password()),
            world.random.nextInt(2, 16),
            length.multipliedBy(count).dividedBy(world.random.nextInt(100, 600)),
            world.millisBetween(1000, 60_000),
            world.oneIn(2));
    return Futures.all(
        IntStream.range(0, count)
            .mapToObj(i -> new ListClient(env, name + i, load, world.observer))
            .map(client -> client.run(() -> transactionsLeft-- > 0))
            .toList());
  }

  /** Schema changes, COPY, cancels and the like, on tables of their own. */
  private Machine startNoise() {
    Machine machine = world.sim.machine("noise-" + name, _ -> Futures.done());
    var left = new AtomicInteger(200);
    for (int i = world.oneIn(3) ? 3 : 0; i > 0; i--) {
      var client = new RandomClient(machine.env(), world.cluster, () -> left.decrementAndGet() > 0);
      machine
          .env()
          .schedule(
              Duration.ofNanos(world.random.nextLong(length.toNanos())),
              () -> Futures.detach(machine.env(), client.run()));
    }
    return machine;
  }

  /** It is started again once it has drained, and so joins the window a second time. */
  private void drainLastGateway() {
    Node gateway = world.cluster.nodes(Role.GATEWAY, Side.PRODUCTION).getLast();
    Env env = world.sim.client("drain-" + name);
    var client = new RpcClient(env, gateway.control());
    Supplier<CompletableFuture<Boolean>> isDraining =
        () ->
            Futures.sleep(env, length.dividedBy(4))
                .thenCompose(_ -> client.call(Drain.METHOD, Done.DONE, Duration.ofSeconds(10)))
                .thenApply(drain -> !drain.finished());
    Futures.repeat(isDraining)
        .thenRun(
            () -> {
              world.tell(gateway.name() + " has drained");
              world.count("gateways drained");
              world.sim.machine(gateway.host()).restart();
            });
  }

  /** An earlier copy of the command may have got through before it died. */
  private CompletableFuture<Manifest> start(Env env) {
    Captures captures = captures(env);
    return captures
        .start(name, Roles.captureSource(env, world.cluster))
        .exceptionallyCompose(
            error ->
                Failure.describe(error).contains("capture named " + name + " already")
                    ? captures.get(name)
                    : failedFuture(error));
  }

  private CompletableFuture<Manifest> stop(Env env) {
    return captures(env)
        .stop(name, Roles.captureSource(env, world.cluster), Progress.NONE)
        .thenApply(
            capture -> {
              world.observer.record(Witness.seen(capture, ""));
              return capture;
            });
  }

  private Captures captures(Env env) {
    return new Captures(env, Vaults.connect(env, world.cluster));
  }
}
