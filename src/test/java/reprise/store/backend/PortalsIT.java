package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.pgwire.WireClient.bind;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;

/** A portal that is run in steps, and past its end, answers as PostgreSQL's does. */
class PortalsIT {
  private static final List<String> STATEMENTS =
      List.of(
          "select k from t order by k",
          "select k from t where k > 9",
          "select 1",
          "insert into t values (5), (6), (7) returning k",
          "update t set k = k + 10 returning k",
          "delete from t returning k",
          "delete from t",
          "show timezone",
          "set timezone = 'UTC'",
          "copy t to stdout",
          "");
  private static final int ABORT = -1;
  private static final List<List<Integer>> FETCHES =
      List.of(
          List.of(0, 0),
          List.of(1, 1, 0, 1),
          List.of(2, 2, 2),
          List.of(3, 3),
          List.of(1, ABORT, 1));

  private interface Server {
    WireClient.Reply send(List<Frontend> messages);
  }

  @Test
  void rowsTagsAndErrorsAreTheSame(@TempDir Path folder) throws Exception {
    var production = new Production(1, 10);
    WireClient store = production.client(0).wire;
    try (var server = PostgresServer.start("fsync = off", "timezone = 'UTC'");
        var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      var address = new Address("127.0.0.1", server.port());
      var login = Map.of("user", PostgresServer.USER, "database", "postgres");
      WireClient postgres =
          TestHosts.on(env, () -> WireClient.connect(env, address, server.password(), login));
      assertThat(answers(messages -> production.sim.await(store.pipeline(messages))))
          .containsExactlyElementsOf(
              answers(messages -> TestHosts.on(env, () -> postgres.pipeline(messages))));
    }
  }

  private static List<String> answers(Server server) {
    var answers = new ArrayList<String>();
    server.send(WireClient.extended("create table t (k int primary key)"));
    server.send(WireClient.extended("insert into t values (1), (2), (3), (4)"));
    for (String sql : STATEMENTS) {
      for (List<Integer> fetches : FETCHES) {
        server.send(WireClient.extended("begin"));
        server.send(List.of(new Frontend.Parse("", sql, List.of()), bind("p", "")));
        for (int rows : fetches) {
          WireClient.Reply reply =
              server.send(
                  rows == ABORT
                      ? WireClient.extended("selec")
                      : List.of(new Frontend.Execute("p", rows)));
          answers.add(
              ""
                  + List.of(
                      sql, fetches, reply.types(), reply.rows(), reply.tags(), reply.sqlState()));
        }
        server.send(WireClient.extended("rollback"));
      }
    }
    return answers;
  }
}
