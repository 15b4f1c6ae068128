package reprise.faults.processes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.host.TestHosts.on;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.faults.ListClient;
import reprise.faults.Observer;
import reprise.faults.SqlConnection;
import reprise.faults.Witness;
import reprise.faults.check.Fact;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.databind.JsonNode;

/**
 * Does a user's job on a cluster of real processes, and records facts for the checker. It injects
 * no fault, and carries each step through those of others.
 */
final class Driver implements AutoCloseable {
  private static final int REFUSED = 3;
  private static final Duration CLIENT_PATIENCE = Duration.ofSeconds(40);
  private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(20);
  private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(4);

  final Commands commands;
  private final Deployment deployment;
  private final Records records;
  private final Observer observer;
  private final Host host;
  private final Env env;
  private final Vault vault;
  private final SqlConnection.Dialer dialer;
  private final Witness witness;

  Driver(Path clusterFolder, Records records) {
    this.records = records;
    deployment = new ClusterFolder(clusterFolder).load();
    commands = new Commands(deployment.folder().path(), records);
    observer = records.observer();
    host = new Host(records.folder().resolve("host"), deployment.credentials(null), Duration.ZERO);
    env = host.startLoop("driver");
    dialer = gateway -> JdbcConnection.open(env, deployment.url(gateway));
    vault = on(env, () -> completedFuture(Vaults.connect(env, deployment.cluster())));
    witness =
        on(env, () -> completedFuture(new Witness(env, deployment.cluster(), dialer, observer)));
  }

  void createTable() {
    on(env, () -> witness.query(Node.Side.PRODUCTION, ListClient.SCHEMA));
  }

  /** Clients on all production gateways, until they are closed. */
  final class Load implements AutoCloseable {
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final AtomicLong commits = new AtomicLong();
    private final CompletableFuture<?> ended;

    /** {@code name} is unique over all loads and machines. */
    Load(String name, int clients, Duration pause) {
      List<Node> gateways = deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
      var load = new ListClient.Load(gateways, dialer, 2 * clients, pause, CLIENT_PATIENCE, false);
      var counting = new Observer(observer::now, this::note);
      Function<Integer, CompletableFuture<Done>> client =
          number -> new ListClient(env, name + "-" + number, load, counting).run(running::get);
      List<Integer> numbers = IntStream.range(0, clients).boxed().toList();
      ended =
          Futures.done()
              .thenComposeAsync(_ -> Futures.all(numbers.stream().map(client).toList()), env);
    }

    long commits() {
      return commits.get();
    }

    private void note(Fact fact) {
      observer.record(fact);
      if (fact instanceof Fact.Transaction work
          && work.end() == Fact.End.COMMITTED
          && work.statements().stream().anyMatch(Fact.Statement::append)) {
        commits.incrementAndGet();
      }
    }

    @Override
    public void close() {
      running.set(false);
      ended.join();
    }
  }

  /** Captures while {@code meanwhile} runs, and returns what {@code capture stop} printed. */
  JsonNode capture(String name, Runnable meanwhile) {
    long startCalled = observer.now();
    Ran start = commands.persist("capture", "start", name);
    // A start that was cut short may have succeeded, and then the next finds the name taken.
    if (start.exitCode() != 0) {
      assertThat(commands.tries()).as("the tries of %s", start).isGreaterThan(1);
      assertThat(start.expect(2).out()).contains("capture named " + name + " already");
      JsonNode shown = commands.persist("capture", "show", name).json();
      assertThat(shown.path("state").asString("")).as("%s", start).isEqualTo("recording");
    }
    long startReturned = observer.now();
    try {
      meanwhile.run();
    } catch (RuntimeException | AssertionError error) {
      commands.persist("capture", "stop", name);
      throw error;
    }
    long stopCalled = observer.now();
    Ran stop = commands.persist("capture", "stop", name);
    observer.record(new Fact.Window(name, startCalled, startReturned, stopCalled, observer.now()));
    boolean complete = look(name).state() == Manifest.State.COMPLETE;
    return stop.expect(complete ? 0 : REFUSED).json();
  }

  /** Reads a stopped capture in full. */
  Manifest look(String name) {
    records.once(name + ".requests", first -> patiently(() -> witness.capture(name, first)));
    return manifest(name);
  }

  /** Needed once all clients have finished. */
  void readProduction() {
    patiently(witness::productionRows);
  }

  Ran plan(String capture, int workers, int chunks) {
    Ran ran = commands.persist("plan", capture, "--workers", "" + workers, "--chunks", "" + chunks);
    observer.record(new Fact.Tried(capture, "plan", ran.exitCode() == REFUSED));
    if (ran.exitCode() != REFUSED) {
      String digest = ran.expect(0).json().get("digest").asString();
      Manifest manifest = manifest(capture);
      Plan plan =
          patiently(
              () ->
                  new Plans(env, vault)
                      .find(manifest)
                      .thenApply(
                          found -> found.orElseThrow(() -> Failure.failed("the plan is lost"))));
      assertThat(plan.digest()).as("the stored plan's digest").isEqualTo(digest);
      records.once(
          capture + ".edges",
          first -> whileACopyIsAway(() -> witness.plan(capture, plan, workers, first)));
    }
    return ran;
  }

  /** One run, over all the commands that it takes. The first starts at once. */
  final class Replay {
    private final String capture;
    private final List<String> command;
    private final List<String> earlierRuns = runs();
    private final long began = observer.now();

    Replay(String capture, List<String> flags) {
      this.capture = capture;
      command = new ArrayList<>(List.of("replay", capture));
      command.addAll(flags);
      if (deployment.cluster().usesPostgres()) {
        // An autocommit read that raced with a commit may be undecidable, faults or not.
        command.add("--allow-undecidable=0.1");
      }
      commands.start(command);
    }

    void resume() {
      commands.start(List.of("replay", capture, "--resume"));
    }

    /** Resumes the run for as long as it is cut short, records it, and returns its last command. */
    Ran finish() {
      for (int tries = 1; ; tries++) {
        Ran ran = commands.await();
        if (ran.exitCode() == REFUSED) {
          observer.record(new Fact.Tried(capture, "replay", true));
          return ran;
        }
        long ended = observer.now();
        Optional<String> run = runs().stream().filter(it -> !earlierRuns.contains(it)).findAny();
        if (run.isPresent() && hasFinished(run.get())) {
          patiently(() -> witness.run(run.get(), began, ended));
          return ran;
        }
        assertThat(Commands.isCutShort(ran) && tries < Commands.MOST_TRIES)
            .as("the run did not finish in %d tries: %s", tries, ran)
            .isTrue();
        if (run.isPresent()) {
          resume();
        } else {
          commands.start(command);
        }
      }
    }
  }

  @Override
  public void close() {
    commands.close();
    host.close();
  }

  Manifest manifest(String capture) {
    return patiently(() -> new Captures(env, vault).get(capture));
  }

  private List<String> runs() {
    return patiently(() -> new Runs(env, vault).list()).stream().map(RunInfo::run).toList();
  }

  private boolean hasFinished(String run) {
    return patiently(() -> new Runs(env, vault).result(run))
        .filter(result -> result.finalState() != RunResult.FinalState.UNKNOWN)
        .isPresent();
  }

  /**
   * With one of a plan's two copies lost and the other's recorder away, two recorders lack a part,
   * which then looks lost. It must be there once that recorder is back.
   */
  private void whileACopyIsAway(Supplier<CompletableFuture<?>> read) {
    long start = System.nanoTime();
    while (true) {
      try {
        patiently(() -> read.get().thenApply(_ -> Done.DONE));
        return;
      } catch (CompletionException error) {
        if (!Failure.describe(error).contains("is lost")
            || System.nanoTime() - start > LONGEST_OUTAGE.toNanos()) {
          throw error;
        }
        System.out.println("reading again: " + Failure.describe(error));
        Running.sleep(Duration.ofSeconds(1));
      }
    }
  }

  /** Waits out nodes that are away. Any other failure is the cluster's answer. */
  private <T> T patiently(Supplier<CompletableFuture<T>> work) {
    long start = System.nanoTime();
    while (true) {
      try {
        return on(env, work);
      } catch (CompletionException error) {
        if (!Failure.is(Failure.Kind.UNREACHABLE, error)
            || System.nanoTime() - start > RECOVERY_PATIENCE.toNanos()) {
          throw error;
        }
        Running.sleep(Duration.ofMillis(500));
      }
    }
  }
}
