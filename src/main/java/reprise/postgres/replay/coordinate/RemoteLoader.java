package reprise.postgres.replay.coordinate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.state.cut.Cuts;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Has a test server's own gateway load its rows, so that they do not all pass through the command.
 * What no gateway takes is loaded here. See journal/loading-beside-the-server.md.
 */
record RemoteLoader(OffLoop loop, List<Node> gateways) implements RowLoad.Runner {
  private static final Duration ANSWER = Duration.ofSeconds(5);

  /** With one test database there is nothing to spread, and the command has the larger heap. */
  static RowLoad.Runner of(OffLoop loop, Cluster cluster) {
    return cluster.testDatabases().size() == 1
        ? HERE
        : new RemoteLoader(loop, cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST));
  }

  @Override
  public TableDigests run(RowLoad load, Cuts cuts, Database database) {
    ServerUrl url = database.url();
    var request =
        new LoadService.Request(
            UUID.randomUUID().toString(),
            cuts.capture.manifest,
            url.address().toString(),
            url.database(),
            load);
    LoadService.Loaded loaded =
        gateways.stream().flatMap(it -> runOn(it, request).stream()).findFirst().orElse(null);
    if (loaded != null && loaded.whole()) {
      return loaded.added();
    }
    if (loaded == null || !load.keep()) {
      return HERE.run(load, cuts, database);
    }
    var added = new TreeMap<>(loaded.added().tables());
    HERE.run(load.after(loaded.commits()), cuts, database)
        .tables()
        .forEach((table, rest) -> added.merge(table, rest, TableDigests.Digest::plus));
    return new TableDigests(added);
  }

  /** Empty if it has surely written nothing. A load that may have begun is never repeated. */
  private Optional<LoadService.Loaded> runOn(Node gateway, LoadService.Request request) {
    var client = new RpcClient(loop.env(), gateway.control());
    try {
      if (!loop.call(
              () ->
                  client
                      .call(ReplayAttempt.CAPACITY, Done.DONE, ANSWER)
                      .handle((_, away) -> away == null))
          || !loop.call(() -> client.call(LoadService.START, request, LoadService.LEASE))) {
        return Optional.empty();
      }
      LoadService.Loaded loaded = null;
      while (loaded == null) {
        loaded =
            loop.call(
                    () -> client.callPatiently(LoadService.AWAIT, request.id(), LoadService.LEASE))
                .loaded();
      }
      return Optional.of(loaded);
    } finally {
      loop.env().execute(client::close);
    }
  }
}
