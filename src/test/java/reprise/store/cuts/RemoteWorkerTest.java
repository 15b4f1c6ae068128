package reprise.store.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.kv.RestoreTry;

class RemoteWorkerTest {
  private static final Duration LOAD = Duration.ofMinutes(5);

  private final Simulation sim = new Simulation(1);
  private final List<CutWorker.Load> tries = new ArrayList<>();
  private final List<Node> nodes =
      Stream.of("a", "b").map(it -> new Node(it, Node.Role.STORE, Node.Side.TEST, it, 1)).toList();
  private final List<Machine> machines = nodes.stream().map(this::boot).toList();

  @Test
  void theNextNodeStartsOverHoweverLongTheFirstHadLoaded() {
    CompletableFuture<Done> loaded = load();
    sim.runFor(LOAD.dividedBy(2));
    machines.getLast().kill();
    sim.await(loaded, LOAD.multipliedBy(2));
    assertThat(tries)
        .containsExactly(
            new CutWorker.Load(null, 3L, null, new RestoreTry(7, 0)),
            new CutWorker.Load(null, null, null, new RestoreTry(7, 1)));
  }

  @Test
  void itGivesUpOnceNoNodeAnswers() {
    CompletableFuture<Done> loaded = load();
    sim.runFor(LOAD.dividedBy(2));
    machines.forEach(Machine::kill);
    assertThatThrownBy(() -> sim.await(loaded, Duration.ofMinutes(1)))
        .matches(error -> Failure.is(Failure.Kind.UNREACHABLE, error));
  }

  private CompletableFuture<Done> load() {
    sim.runFor(Duration.ofSeconds(1));
    return new RemoteWorker(sim.client("command"), nodes)
        .load(new CutWorker.Load(null, 3L, null, RestoreTry.first(7)), Progress.NONE);
  }

  private Machine boot(Node node) {
    return sim.machine(
        node.host(),
        env -> {
          var control = new RpcServer(env);
          WorkerService.start(env, new Slow(env, tries), control);
          return control.listen(node.control());
        });
  }

  private record Slow(Env env, List<CutWorker.Load> tries) implements CutWorker {
    @Override
    public CompletableFuture<List<Cut>> scan(Scan task, Progress progress) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Done> load(Load task, Progress progress) {
      tries.add(task);
      progress.update("restore", 1, 2, "");
      return Futures.sleep(env, LOAD);
    }
  }
}
