package reprise.trial;

import java.util.List;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.host.deploy.PostgresUrl;
import reprise.host.deploy.UsedServers;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.OldRestores;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.state.advance.Templates;
import reprise.postgres.state.base.NewDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * A trial's stay on one server. Its methods block.
 *
 * @param cluster with that server as its test side
 * @param before the databases that the server had, which the trial leaves alone
 */
public record Visit(Cluster cluster, String version, List<String> before) {
  /** Refused if it is production. */
  public static Visit begin(Cluster own, PostgresUrl url, Manifest capture) {
    Cluster cluster = own.withOnlyTestServer(url.reveal());
    try (var server = new Database(ServerUrl.of(cluster, Node.Side.TEST))) {
      ProductionServer.requireOther(
          server,
          ServerUrl.find(cluster, Node.Side.PRODUCTION).orElse(null),
          capture.opening().database());
      return new Visit(
          cluster,
          server.text("SHOW server_version"),
          server.column("SELECT datname FROM pg_database"));
    }
  }

  public ServerUrl url() {
    return ServerUrl.of(cluster, Node.Side.TEST);
  }

  /**
   * Drops the copies of production that the trial has made. Gives those that are still in use, and
   * with {@code restoring} those of restores that have yet to end.
   */
  public List<String> dropCopies(boolean restoring) {
    try (var server = new Database(url())) {
      // One that ends between these two is seen by the second.
      List<String> unfinished = restoring ? NewDatabase.unfinished(server) : List.of();
      List<String> made = own(copies(server));
      if (!made.isEmpty() || !own(unfinished).isEmpty()) {
        OldRestores.dropQuietly(server, made);
      }
      List<String> left = Stream.concat(unfinished.stream(), copies(server).stream()).toList();
      if (left.isEmpty()) {
        new UsedServers(cluster).forget(List.of(cluster.postgresUrl(Node.Side.TEST)));
      }
      return own(left).stream().map(it -> url().withDatabase(it).toString()).toList();
    } catch (Failure away) {
      return List.of("any on " + url() + " (" + Failure.describe(away) + ")");
    }
  }

  private List<String> own(List<String> databases) {
    return databases.stream().filter(it -> !before.contains(it)).toList();
  }

  private List<String> copies(Database server) {
    return Stream.concat(
            new Restored(cluster).ofCluster(server).stream(),
            new Templates(cluster).dispensable(server, List.of()).stream())
        .toList();
  }
}
