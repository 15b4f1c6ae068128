package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.host.Host;
import reprise.host.TestHosts;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.execute.LockHolders;
import reprise.postgres.replay.execute.ServerReplay;
import reprise.replay.NextAttempt;
import reprise.replay.ReplayBackend;
import reprise.replay.TestDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * Replays a capture one request at a time, as far from production's order as its stamps allow. A
 * few sessions run only when no other can. An object that is too narrow then gives another result
 * or a lock wait, where a real replay would need bad luck.
 */
final class HostileReplay {
  private static final int STEPS_PER_RANKING = 200;

  /**
   * @param early how many of the steps ran ahead of an earlier one
   * @param undecided the IDs of the requests that were undecidable
   */
  record Result(int steps, int early, SortedSet<Integer> undecided) {
    int undecidable() {
      return undecided.size();
    }
  }

  private final List<Request> requests = new ArrayList<>();

  /** The indexes of each session's requests that have not run. */
  private final Map<Long, ArrayDeque<Integer>> left = new TreeMap<>();

  private final SortedSet<Integer> undecided = new TreeSet<>();
  private int early;

  private HostileReplay() {}

  /**
   * Fails at the first mismatch.
   *
   * @param run an earlier run of the capture, whose record the test database asks for
   */
  static Result check(Rig rig, String name, String run, SplittableRandom random) {
    var credentials = new ClusterFolder(rig.cluster.folder()).load().credentials(null);
    try (var host = new Host(rig.cluster.folder().resolve("hostile"), credentials, Duration.ZERO)) {
      Env env = host.startLoop("hostile");
      Cluster cluster = rig.cluster.cluster();
      Vault vault = Vaults.connect(env, cluster);
      var captures = new Captures(env, vault);
      var replay = new HostileReplay();
      Manifest capture = TestHosts.on(env, () -> captures.get(name));
      Captures.Reader reader =
          (_, batch) -> Futures.done().thenRun(() -> batch.forEach(replay::add));
      TestHosts.on(env, () -> captures.read(capture, reader));
      rig.withOwnPrograms("restore", name).expect(0);
      TestDatabase database = PostgresBackend.testDatabase(env, cluster);
      String attempt =
          TestHosts.on(env, () -> database.beginAttempt(capture, NextAttempt.firstOf(run)));
      ReplayBackend backend =
          new ServerReplay(
              cluster,
              ServerUrl.of(cluster, Node.Side.TEST),
              new LockHolders(cluster, new RpcServer(env)),
              1);
      ReplayBackend.Sessions sessions =
          TestHosts.on(env, () -> Futures.done().thenApply(_ -> backend.join(attempt, env, false)));
      try {
        replay.runAll(env, sessions, random);
      } finally {
        TestHosts.on(env, () -> Futures.done().thenRun(sessions::close));
      }
      return new Result(replay.requests.size(), replay.early, replay.undecided);
    }
  }

  private void add(Request request) {
    left.computeIfAbsent(request.session(), _ -> new ArrayDeque<>()).add(requests.size());
    requests.add(request);
  }

  private void runAll(Env env, ReplayBackend.Sessions sessions, SplittableRandom random) {
    var open = new HashMap<Long, ReplayBackend.Session>();
    var ranks = new HashMap<Long, Integer>();
    for (int step = 0; step < requests.size(); step++) {
      if (step % STEPS_PER_RANKING == 0) {
        left.keySet().forEach(session -> ranks.put(session, random.nextInt()));
      }
      long session =
          left.keySet().stream()
              .sorted(Comparator.comparing(ranks::get))
              .filter(this::mayGoOn)
              .findFirst()
              .orElseThrow();
      int index = left.get(session).remove();
      early += left.values().stream().anyMatch(it -> !it.isEmpty() && it.peek() < index) ? 1 : 0;
      Request it = requests.get(index);
      var work =
          new Step.Work(
              it.kind(),
              it.opens(),
              it.closes(),
              left.get(session).isEmpty(),
              it.startMicros(),
              it.call(),
              it.outcome(),
              it.check());
      judge(
          index,
          TestHosts.on(
              env, () -> open.computeIfAbsent(session, sessions::open).execute(index + 1, work)));
    }
  }

  private boolean mayGoOn(long session) {
    Integer next = left.get(session).peek();
    return next != null
        && left.values().stream()
            .flatMap(others -> others.stream().takeWhile(other -> other < next))
            .flatMap(other -> requests.get(other).touches().stream())
            .noneMatch(
                touch -> requests.get(next).touches().stream().anyMatch(touch::conflictsWith));
  }

  private void judge(int index, Outcome actual) {
    Request request = requests.get(index);
    if (request.kind() == Request.Kind.AUXILIARY
        || request.check() == Request.Check.INTERRUPTED
        || actual.sameResultAs(request.outcome())) {
      return;
    }
    assertThat(actual.isUndecided())
        .as(
            "request %d, %s, gave %s and not %s",
            index + 1, request.call().statement().text(), actual, request.outcome())
        .isTrue();
    undecided.add(index + 1);
  }
}
