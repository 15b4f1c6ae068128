package reprise.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.PostgresServer;

/** The server's own counts show that each application's mix is the documented one. */
class OrmTrafficIT {
  private static final int ROUTES = 1500;

  private static final class Counting implements Traffic.Driver {
    private final PostgresServer server;
    long requests;

    Counting(PostgresServer server) {
      this.server = server;
    }

    @Override
    public Connection connect(Map<String, String> properties) throws SQLException {
      return server.connect();
    }

    @Override
    public Connection connectDirectly(Map<String, String> properties) {
      throw new AssertionError("only a job bypasses the gateways");
    }

    @Override
    public Connection connectToReplica(Map<String, String> properties) throws SQLException {
      Connection readOnly = server.connect();
      try (var statement = readOnly.createStatement()) {
        statement.execute("SET default_transaction_read_only = on");
      }
      return readOnly;
    }

    @Override
    public void answered(long sent) {
      requests++;
    }

    @Override
    public void lostConflict(SQLException error) throws SQLException {
      throw error;
    }

    @Override
    public boolean sleepUntil(long due) {
      return true;
    }
  }

  @ParameterizedTest
  @CsvSource({"shop, 0.2, stores", "depot, 0.5, stock", "orders, 0.13, tariffs|freight_for"})
  void writesAndTheHotObjectHaveTheirShares(String name, double writes, String hot)
      throws Exception {
    try (var server =
            PostgresServer.start(
                PostgresServer.installedBin(),
                "fsync = off",
                "shared_preload_libraries = pg_stat_statements");
        var loading = server.connect();
        var counting = server.connect();
        var sql = counting.createStatement()) {
      var traffic = new OrmTraffic(name, 2, 2000, 1000, 1);
      Traffic.Loader loader = traffic.loaders().getFirst();
      loader.load(loading);
      assertThatThrownBy(() -> loader.load(loading)).hasMessageContaining("already exists");
      sql.execute("CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()");
      var driver = new Counting(server);
      try (var prepared = traffic.open(0, driver);
          var literal = traffic.open(1, driver)) {
        for (int i = 0; i < ROUTES; i++) {
          prepared.transact(0);
          literal.transact(0);
        }
      }
      var counts =
          sql.executeQuery(
              """
              SELECT sum(calls) FILTER (WHERE query ~ '^(INSERT|UPDATE|DELETE|CALL|SELECT reserve_)'),
                sum(calls) FILTER (WHERE regexp_replace(query, '/\\*.*', '') ~ '%s')
              FROM pg_stat_statements\
              """
                  .formatted(hot));
      assertThat(counts.next()).isTrue();
      double all = (double) driver.requests;
      assertThat(counts.getDouble(1) / all).as("writes").isCloseTo(writes, within(0.02));
      assertThat(counts.getDouble(2) / all).as("the hot object").isCloseTo(0.3, within(0.02));
    }
  }
}
