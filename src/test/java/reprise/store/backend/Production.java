package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StreamWriter;
import reprise.gateway.FrontDoor;
import reprise.gateway.Incarnation;
import reprise.model.Statement;
import reprise.pgwire.Frontend;
import reprise.pgwire.Startup;
import reprise.pgwire.WireClient;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.RequestSink;
import reprise.store.backend.record.StoreRecordings;
import reprise.store.backend.record.StoreSource;
import reprise.store.backend.request.Digest;
import reprise.store.backend.serve.RemoteGateways;
import reprise.store.backend.serve.Session;
import reprise.store.backend.serve.Sessions;
import reprise.store.backend.serve.StoreGateway;
import reprise.store.kv.MemoryStore;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.StatementResult;
import reprise.store.sql.table.Memory;
import reprise.vault.MemoryVault;
import reprise.vault.Vault;

/** Two simulated gateways in front of one in-memory store, with clients and captures. */
final class Production {
  static final String PASSWORD = SimCluster.PASSWORD;

  final Simulation sim;
  final Env env;
  final MemoryStore store = new MemoryStore("production");
  final Vault vault = new MemoryVault();
  final Captures captures;
  final Cluster cluster;
  final List<Node> gateways;
  final StoreSource source;

  private final Map<Node, DistantStore> views = new HashMap<>();
  private final Map<String, List<String>> rosters = new HashMap<>();
  private final long memoryBytes;
  private long startedMicros;

  Production(long seed) {
    this(seed, FrontDoor.MAX_SESSIONS);
  }

  Production(long seed, int maxSessions) {
    this(seed, maxSessions, Long.MAX_VALUE);
  }

  Production(long seed, int maxSessions, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    sim = new Simulation(seed);
    env = sim.client("client");
    captures = new Captures(env, vault);
    cluster = new SimCluster(sim, Shape.DEFAULT).cluster();
    gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    gateways.forEach(node -> sim.machine(node.host(), loop -> boot(loop, node, maxSessions)));
    awaitGateways();
    var remote = new RemoteGateways(env, cluster, vault);
    source =
        new StoreSource(
            env,
            store,
            vault,
            Clock.of(env),
            (folder, _) -> remote.seal(folder, List.copyOf(roster(folder))));
  }

  /** A connection, for a test that waits for each answer. */
  final class Client {
    final WireClient wire;

    Client(WireClient wire) {
      this.wire = wire;
    }

    WireClient.Reply attempt(String sql) {
      return sim.await(wire.query(sql));
    }

    /** Returns the rows of a query that must succeed. */
    List<String> run(String sql) {
      WireClient.Reply reply = attempt(sql);
      assertThat(reply.error()).as(sql).isEmpty();
      return reply.rows();
    }

    WireClient.Reply pipeline(Frontend... messages) {
      return sim.await(wire.pipeline(List.of(messages)));
    }

    /** Goes without a goodbye. */
    void drop() {
      wire.wire.close();
      settle();
    }
  }

  Client client(int gateway) {
    WireClient wire = sim.await(connect(gateway));
    assertThat(wire.greeting().error()).isEmpty();
    return new Client(wire);
  }

  CompletableFuture<WireClient> connect(int gateway) {
    return WireClient.connect(env, gateways.get(gateway).data(), PASSWORD);
  }

  CompletableFuture<?> cancel(int gateway, Startup.Cancel request) {
    return WireClient.cancel(env, gateways.get(gateway).data(), request);
  }

  DistantStore view(int gateway) {
    return views.get(gateways.get(gateway));
  }

  Machine machine(int gateway) {
    return sim.machine(gateways.get(gateway).host());
  }

  void awaitGateways() {
    sim.runUntil(
        () -> gateways.stream().allMatch(node -> sim.machine(node.host()).isReady()),
        Duration.ofSeconds(10));
  }

  /** Lets whatever is under way run as far as it can. */
  void settle() {
    sim.runFor(Duration.ofMillis(200));
  }

  void start(String capture) {
    startedMicros = env.wallMicros();
    sim.await(captures.start(capture, source));
  }

  CompletableFuture<Manifest> beginStop(String capture) {
    return captures.stop(capture, source, Progress.NONE);
  }

  Manifest stop(String capture) {
    return sim.await(beginStop(capture), Duration.ofMinutes(5));
  }

  /** Stops a capture, which must be complete. */
  HostileReplays finish(String capture) {
    return replays(stop(capture));
  }

  HostileReplays replays(Manifest capture) {
    return new HostileReplays(sim, env, captures, capture);
  }

  /** Runs one autocommit statement on another store. */
  StatementResult run(MemoryStore other, String sql) {
    Clock clock = Clock.of(env);
    Session session =
        new Sessions(other, Memory.ofHeap(), clock, new StoreRecordings(clock, _ -> null))
            .open(1, SessionSettings.DEFAULTS);
    return sim.await(
        session
            .execute(Statement.plain(sql), List.of(), new Digest())
            .thenCompose(result -> session.sync().thenApply(_ -> result)));
  }

  private List<String> roster(String folder) {
    return rosters.computeIfAbsent(folder, _ -> new ArrayList<>());
  }

  private CompletableFuture<?> boot(Env loop, Node node, int maxSessions) {
    Incarnation incarnation = Incarnation.begin(loop, node);
    var view =
        new DistantStore(
            loop,
            store,
            window -> {
              List<String> roster = roster(window.folder());
              if (!roster.contains(incarnation.name())) {
                roster.add(incarnation.name());
              }
              return window.asTold(
                  env.wallMicros() - startedMicros, roster.indexOf(incarnation.name()));
            });
    views.put(node, view);
    var control = new RpcServer(loop);
    return new StoreGateway(
            loop,
            view,
            new Memory(memoryBytes),
            incarnation,
            PASSWORD,
            folder -> RequestSink.of(new StreamWriter(loop, vault, folder, incarnation.name())))
        .open(node, control, maxSessions, () -> new Captures(loop, vault).openFolders())
        .thenCompose(_ -> control.listen(node.control()));
  }
}
