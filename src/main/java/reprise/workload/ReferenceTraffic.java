package reprise.workload;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reprise.model.Hashes;

/** A reference workload's {@link Client}s over JDBC, at REPEATABLE READ. */
public final class ReferenceTraffic implements Traffic {
  private record Answer(long rowCount, long digest) {}

  private final Application application;
  private final Map<String, String> jdbcSql = new ConcurrentHashMap<>();

  public ReferenceTraffic(Workload workload) {
    application = new Application(workload);
  }

  @Override
  public List<Loader> loaders() {
    return application.tables.stream()
        .<Loader>map(table -> connection -> fill(connection, table))
        .toList();
  }

  @Override
  public int sessions() {
    return application.workload.sessions();
  }

  @Override
  public Session open(int number, Driver driver) throws SQLException, InterruptedException {
    return new Connected(new Client(application, number), driver);
  }

  private final class Connected implements Session {
    private final Client client;
    private final Driver driver;
    private Connection connection;

    Connected(Client client, Driver driver) throws SQLException, InterruptedException {
      this.client = client;
      this.driver = driver;
      connection = connect(driver);
    }

    @Override
    public long thinkNanos() {
      return 1000 * client.thinkMicros();
    }

    @Override
    public long transact(long due) throws SQLException, InterruptedException {
      client.begin(Long.MAX_VALUE);
      connection.setAutoCommit(client.autocommit());
      long sent = 0;
      try {
        while (client.hasNext()) {
          Query query = client.next();
          sent = System.nanoTime();
          Answer answer = execute(connection, query);
          driver.answered(sent);
          client.answered(answer.rowCount, answer.digest);
          due += client.autocommit() ? 0 : 1000 * client.stepMicros();
          driver.sleepUntil(due);
        }
        if (!client.autocommit()) {
          sent = System.nanoTime();
          connection.commit();
          driver.answered(sent);
        }
        client.ended(true);
      } catch (SQLException error) {
        driver.lostConflict(error);
        driver.answered(sent);
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
        client.ended(false);
      }
      if (client.reconnects()) {
        connection.close();
        connection = connect(driver);
      }
      return due;
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  private static Connection connect(Driver driver) throws SQLException, InterruptedException {
    Connection connection = driver.connect(Map.of());
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    return connection;
  }

  private void fill(Connection connection, WorkloadTable table) throws SQLException {
    for (Query query : table.loading().toList()) {
      execute(connection, query);
    }
  }

  private Answer execute(Connection connection, Query query) throws SQLException {
    String sql =
        jdbcSql.computeIfAbsent(query.statement().text(), it -> it.replaceAll("\\$\\d+", "?"));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < query.arguments().size(); i++) {
        statement.setObject(i + 1, query.arguments().get(i));
      }
      if (!statement.execute()) {
        return new Answer(statement.getUpdateCount(), 0);
      }
      ResultSet rows = statement.getResultSet();
      int columns = rows.getMetaData().getColumnCount();
      long count = 0;
      long digest = 0;
      for (; rows.next(); count++) {
        for (int column = 1; column <= columns; column++) {
          digest = Hashes.of(digest, Hashes.of(String.valueOf(rows.getString(column))));
        }
      }
      return new Answer(count, digest);
    }
  }
}
