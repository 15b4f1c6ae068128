package reprise.postgres.replay.coordinate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** Refuses a capture that a test server cannot, or must not, take. Use it off the loop. */
final class Acceptance {
  private static final Duration ANSWER = Duration.ofSeconds(5);

  private final OffLoop loop;
  private final ServerUrl url;
  private final @Nullable ServerUrl production;
  private final ServerUrl test;
  private final ServerUrl firstTest;
  private final boolean isControl;
  private final List<Node> gateways;
  private volatile boolean fitsOneGate;

  Acceptance(OffLoop loop, Cluster cluster, ServerUrl url, boolean isControl) {
    this.loop = loop;
    this.url = url;
    this.isControl = isControl;
    gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST);
    test = ServerUrl.of(cluster, Node.Side.TEST);
    firstTest = ServerUrl.of(cluster.onTestDatabase(1), Node.Side.TEST);
    production = ServerUrl.find(cluster, Node.Side.PRODUCTION).orElse(null);
  }

  /** Whether any one gateway can hold all sessions of the capture that was last accepted. */
  boolean fitsOneGate() {
    return fitsOneGate;
  }

  /** All that the capture's start tells. */
  void requireFitFor(Database server, CaptureStart capture) {
    if (!capture.opening.backend().equals(Beginning.BACKEND)) {
      throw Failure.refused(capture.name() + " was not captured from PostgreSQL");
    }
    if (isControl) {
      ControlServer.requireFit(url, production, test);
      ControlServer.requireVersionOf(capture.beginning(), server);
      ControlServer.requireSettingsOf(capture.beginning(), production, server);
    }
    ProductionServer.requireOther(server, production, capture.opening.database());
    if (production == null && capture.beginning().hasRows()) {
      ProductionServer.requireUnrelated(server, capture.opening.database());
    }
    if (!isControl && !url.address().equals(firstTest.address())) {
      ControlServer.requireLike(firstTest, server);
    }
  }

  /** The rest comes before each replay. */
  void requireFitWhileRecording(Database server, CaptureStart capture, Set<String> trusted) {
    requireFitFor(server, capture);
    requireRowsBeforeStop(capture);

    new UndoubtedLanguages(capture.format(), trusted).requireTrustIn(Stream.of(capture.moment()));
    Users.require(server, capture.beginning().shell().roles());
  }

  static void requireRowsBeforeStop(CaptureStart capture) {
    if (!capture.beginning().hasRows()) {
      throw Failure.refused(
          "%s has no copy of the rows, so it can be restored only after its stop. `reprise adopt %1$s` can begin now"
              .formatted(capture.name()));
    }
  }

  /** {@code mayGrow} tells whether the capture still records. */
  void requireRoomFor(Database server, SegmentFacts facts, boolean mayGrow) {
    int sessions = facts.needs().connections();
    long allowed = server.number("SELECT current_setting('max_connections')::int");
    if (allowed < sessions) {
      throw Failure.refused(
          "the capture has %d sessions at once, and the test server's max_connections is %d"
              .formatted(sessions, allowed));
    }
    requireSockets(sessions, mayGrow ? allowed : sessions);
    Optional.ofNullable(facts.rows()).ifPresent(it -> it.requireAllowedOn(server));
  }

  void requireLibrariesOfControl(Beginning beginning, Database database) {
    ControlServer.requireLibrariesOf(beginning, production, database);
  }

  /** Sessions are spread by a hash, so each gateway needs room for more than an even share. */
  private void requireSockets(int sessions, long most) {
    Env env = loop.env();
    long share = Math.min(sessions, sessions * 5L / (4L * Math.max(1, gateways.size())) + 16);
    boolean fits = true;
    for (Node gateway : gateways) {
      var client = new RpcClient(env, gateway.control());
      long capacity =
          loop.call(
              () ->
                  client
                      .call(ReplayAttempt.CAPACITY, Done.DONE, ANSWER)
                      .handle(
                          (answer, unreachable) -> {
                            env.execute(client::close);
                            return unreachable == null ? answer : share;
                          }));
      if (capacity < share) {
        throw Failure.refused(
            "the capture has %d sessions at once, and the open-file limit of %s leaves room for %d: raise it"
                .formatted(sessions, gateway.name(), capacity));
      }
      fits &= capacity >= most;
    }
    fitsOneGate = fits;
  }
}
