package reprise.postgres.setup;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.capture.lifecycle.ProductionCheck;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Problems;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.ControlServer;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.vault.Vault;

/** Lists what would stop or weaken a cluster's next capture or replay. It changes nothing. */
public final class Checkup {
  private static final String REACH =
      "start that server, or put its URL or its user's rights right";

  private Checkup() {}

  /** Those that block come first. Use it off the loop. */
  public static Problems of(Env env, Cluster cluster, Vault vault, boolean trustsOwners) {
    var found = new Problems();
    try (Database production =
        ServerUrl.find(cluster, Node.Side.PRODUCTION)
            .flatMap(url -> reach(url, found))
            .orElse(null)) {
      if (production != null) {
        found.attempt(true, REACH, () -> ProductionCheck.ofServer(production, trustsOwners, found));
        ProductionCheck.ofGateways(env, cluster, vault, production, found);
        cluster
            .replicas()
            .forEach(replica -> ProductionCheck.ofReplica(production, replica, found));
      }
      checkTestSide(cluster, production, found);
    }
    found.problems().sort(Comparator.comparing(it -> !it.blocks()));
    return found;
  }

  /** A replay goes on without its control. */
  private static void checkTestSide(
      Cluster cluster, @Nullable Database production, Problems found) {
    List<ServerUrl> tests =
        cluster.testDatabases().stream()
            .map(it -> ServerUrl.of(it, Node.Side.TEST))
            .distinct()
            .toList();
    for (ServerUrl url : tests) {
      for (Problems.Problem it : problemsOf(url, production)) {
        found
            .problems()
            .add(
                new Problems.Problem(
                    it.blocks(), "the test server " + url.address() + ": " + it.what(), it.fix()));
      }
    }
    for (ServerUrl url : ControlServer.urlOf(cluster).stream().toList()) {
      found.attempt(
          false,
          "name a spare server of production's version with `reprise up --control URL`",
          () ->
              ControlServer.requireFit(
                  url, production == null ? null : production.url(), tests.getFirst()));
      problemsOf(url, production)
          .forEach(
              it -> found.weakens("the control " + url.address() + ": " + it.what(), it.fix()));
    }
  }

  private static List<Problems.Problem> problemsOf(ServerUrl url, @Nullable Database production) {
    var found = new Problems();
    try (Database server = reach(url, found).orElse(null)) {
      if (server != null) {
        found.attempt(true, REACH, () -> TestServerCheck.byItself(server, found));
        if (production != null) {
          found.attempt(true, REACH, new TestServerCheck(production, server, found)::run);
        }
      }
    }
    return found.problems();
  }

  private static Optional<Database> reach(ServerUrl url, Problems found) {
    try {
      return Optional.of(new Database(url));
    } catch (Failure away) {
      found.blocks(Failure.describe(away), REACH);
      return Optional.empty();
    }
  }
}
