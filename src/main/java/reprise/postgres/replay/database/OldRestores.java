package reprise.postgres.replay.database;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import reprise.capture.Manifest;
import reprise.host.deploy.UsedServers;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.PreparedTransactions;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.advance.Templates;
import reprise.postgres.state.base.NewDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/** Drops databases that Reprise has made, which it knows by their comments. It ends no session. */
public final class OldRestores {
  private static final Logger LOG = RelayedLog.logger(OldRestores.class);
  private static final String IN_USE =
      "SELECT FROM pg_stat_activity WHERE datname = ? AND usename IS NOT NULL";

  /** The URLs of those that are gone, and why others are not. */
  public record Swept(List<String> dropped, List<String> left) {}

  private final Swept swept = new Swept(new ArrayList<>(), new ArrayList<>());

  private final Set<ServerUrl> answering = new LinkedHashSet<>();

  private OldRestores() {}

  /**
   * Drops all of the cluster's but the test database and these captures' clones. A cluster of
   * stores has none.
   */
  public static Swept clean(Cluster cluster, List<Manifest> captures) {
    var old = new OldRestores();
    var restored = new Restored(cluster);
    // The control's URL, or a former one, may lead to the test server.
    var current = new ArrayList<String>();
    if (cluster.postgresUrls().containsKey(Node.Side.TEST)) {
      old.clean(
          ServerUrl.of(cluster, Node.Side.TEST),
          server -> {
            restored.newest(server).ifPresent(current::add);
            return restored.older(server);
          });
      for (Cluster other : cluster.testDatabases().stream().skip(1).toList()) {
        old.clean(ServerUrl.of(other, Node.Side.TEST), new Restored(other)::all);
      }
    }
    ControlServer.urlOf(cluster)
        .ifPresent(
            url ->
                old.clean(
                    url,
                    server ->
                        restored.all(server).stream()
                            .filter(it -> !current.contains(it))
                            .toList()));
    List.copyOf(old.answering).forEach(url -> old.clean(url, server -> restored.onSeats(server)));
    var templates = new Templates(cluster);
    List.copyOf(old.answering)
        .forEach(url -> old.clean(url, server -> templates.dispensable(server, captures)));
    var used = new UsedServers(cluster);
    var emptied = new ArrayList<String>();
    for (String former : used.former()) {
      ServerUrl url = ServerUrl.parse(former);
      try (var server = new Database(url)) {
        if (!old.answering.contains(ServerUrl.of(cluster, Node.Side.TEST))) {
          throw Failure.failed("it may be the test server, which does not answer");
        }
        List<String> restores = new ArrayList<>(restored.ofCluster(server));
        restores.removeAll(current);
        int left = old.swept.left.size();
        old.drop(server, restores);
        old.drop(server, templates.dispensable(server, captures));
        if (old.swept.left.size() == left && templates.dispensable(server, List.of()).isEmpty()) {
          emptied.add(former);
        }
      } catch (Failure failure) {
        old.swept.left.add(
            "any copies on the former server %s (%s). If that is gone, delete its line in %s"
                .formatted(url, Failure.describe(failure), used.file()));
      }
    }
    used.forget(emptied);
    return old.swept;
  }

  /** Drops all that hold a capture of this name, on every server that the cluster has used. */
  public static Swept purge(Cluster cluster, String capture) {
    var old = new OldRestores();
    var restored = new Restored(cluster);
    var templates = new Templates(cluster);
    var used = new UsedServers(cluster);
    for (String text :
        Stream.concat(used.current().stream(), used.former().stream()).distinct().toList()) {
      ServerUrl url = ServerUrl.parse(text);
      try (var server = new Database(url)) {
        var own = new ArrayList<>(restored.ofCluster(server));
        own.addAll(templates.dispensable(server, List.of()));
        var holding = new ArrayList<>(restored.holding(server, capture));
        holding.addAll(templates.holding(server, capture));
        old.drop(server, holding.stream().filter(own::contains).toList());
        holding.removeAll(own);
        holding.forEach(
            it ->
                old.swept.left.add(
                    url.withDatabase(it)
                        + ", which was renamed or given away, and so is yours to drop"));
      } catch (Failure failure) {
        old.swept.left.add("any copies on " + Failure.describe(failure));
      }
    }
    return old.swept;
  }

  /**
   * Call it before the cluster leaves a server. An earlier release's restores, another machine's,
   * and adopted clones are not noted yet.
   */
  public static void noteHolders(Cluster cluster) {
    var used = new UsedServers(cluster);
    for (String url : used.current()) {
      try (var server = new Database(ServerUrl.parse(url))) {
        if (!new Restored(cluster).ofCluster(server).isEmpty()
            || !new Templates(cluster).dispensable(server, List.of()).isEmpty()) {
          used.note(url);
        }
      } catch (Failure failure) {
        LOG.info("a server was not asked for its copies: {}", Failure.describe(failure));
      }
    }
  }

  /** Makes room for a restore. */
  public static void makeRoom(Database server, List<String> unwanted) {
    var old = new OldRestores();
    old.drop(server, unwanted);
    old.swept.dropped.forEach(url -> LOG.warn("dropped {}, which is no longer needed", url));
    old.swept.left.forEach(why -> LOG.warn("an old database is not dropped: {}", why));
  }

  public static void dropQuietly(Database server, List<String> unwanted) {
    new OldRestores().drop(server, unwanted);
  }

  /** Frees the server's slots that lost attempts' prepared transactions still hold. */
  public static void freeSlots(Database server, Restored restored) {
    for (String name : restored.older(server)) {
      try {
        PreparedTransactions.rollBack(server, name);
      } catch (Failure failure) {
        LOG.warn("{} keeps a prepared transaction: {}", name, Failure.describe(failure));
      }
    }
  }

  private void clean(ServerUrl url, Function<Database, List<String>> unwanted) {
    try (var server = new Database(url)) {
      answering.add(url);
      drop(server, unwanted.apply(server));
    } catch (Failure failure) {
      swept.left.add(Failure.describe(failure));
    }
  }

  private void drop(Database server, List<String> complete) {
    var names = new ArrayList<>(complete);
    names.addAll(NewDatabase.abandoned(server));
    for (String name : names) {
      ServerUrl url = server.url().withDatabase(name);
      try {
        if (server.rows(IN_USE, name).isEmpty()) {
          PreparedTransactions.rollBack(server, name);
          server.execute("DROP DATABASE IF EXISTS " + Database.quote(name));
          swept.dropped.add(url.toString());
        } else {
          swept.left.add(url + " is in use");
        }
      } catch (Failure failure) {
        swept.left.add(Failure.describe(failure));
      }
    }
  }
}
