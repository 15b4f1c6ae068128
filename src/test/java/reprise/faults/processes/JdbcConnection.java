package reprise.faults.processes;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import reprise.faults.SqlConnection;
import reprise.host.deploy.PostgresUrl;
import reprise.runtime.Env;

/** PostgreSQL's own JDBC driver, which shares no code with the gateways, and can use TLS. */
final class JdbcConnection implements SqlConnection {
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d)");
  private static final Executor THREADS = Thread::startVirtualThread;

  private final Env env;
  private final Connection connection;
  private boolean closed;

  private JdbcConnection(Env env, Connection connection) {
    this.env = env;
    this.connection = connection;
  }

  static CompletableFuture<SqlConnection> open(Env env, PostgresUrl url) {
    var options = new Properties();
    options.setProperty("user", url.user());
    options.setProperty("password", url.password());
    options.setProperty("loginTimeout", "10");
    // Plain statements use the simple protocol, and all values are text, as the checker reads them.
    options.setProperty("preferQueryMode", "extendedForPrepared");
    options.setProperty("binaryTransfer", "false");
    String address = "jdbc:postgresql://" + url.server() + "/" + url.database();
    return offLoop(
        env, () -> new JdbcConnection(env, DriverManager.getConnection(address, options)));
  }

  @Override
  public CompletableFuture<Reply> query(String sql) {
    return call(
        () -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return rows(statement);
          }
        });
  }

  @Override
  public CompletableFuture<Reply> prepared(String shape, Object... arguments) {
    List<Object> inTextOrder =
        PARAMETER
            .matcher(shape)
            .results()
            .map(it -> arguments[Integer.parseInt(it.group(1)) - 1])
            .toList();
    return call(
        () -> {
          try (PreparedStatement statement =
              connection.prepareStatement(PARAMETER.matcher(shape).replaceAll("?"))) {
            for (int i = 0; i < inTextOrder.size(); i++) {
              statement.setObject(i + 1, inTextOrder.get(i));
            }
            statement.execute();
            return rows(statement);
          }
        });
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  /** Drops the socket with no goodbye, as a client that dies would. */
  @Override
  public void close() {
    closed = true;
    try {
      connection.abort(Runnable::run);
    } catch (SQLException error) {
      throw new IllegalStateException(error);
    }
  }

  private CompletableFuture<Reply> call(Callable<List<String>> work) {
    return offLoop(
        env,
        () -> {
          try {
            return new Reply("", work.call());
          } catch (SQLException error) {
            return connection.isClosed() ? null : new Reply(error.getSQLState(), List.of());
          }
        });
  }

  private static List<String> rows(Statement statement) throws SQLException {
    var rows = new ArrayList<String>();
    try (ResultSet result = statement.getResultSet()) {
      while (result != null && result.next()) {
        var row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private static <T> CompletableFuture<T> offLoop(Env env, Callable<T> work) {
    var result = new CompletableFuture<T>();
    THREADS.execute(
        () -> {
          try {
            T value = work.call();
            env.execute(() -> result.complete(value));
          } catch (Exception error) {
            env.execute(() -> result.completeExceptionally(error));
          }
        });
    return result;
  }
}
