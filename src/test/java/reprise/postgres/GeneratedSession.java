package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import reprise.host.PostgresServer;

/** One client of a {@link GeneratedWorkload}. */
final class GeneratedSession implements AutoCloseable {
  private static final Pattern ARGUMENT = Pattern.compile("\\?[adknsv]");

  /** PostgreSQL 15 itself raises XX000 now and then when many sessions lock one row. */
  private static final Pattern EXPECTED = Pattern.compile("40...|23...|21000|55P03|XX000");

  /** The later kinds also raise errors, lack rights, and find objects made, gone or unused. */
  private static final Pattern REFUSED = Pattern.compile("P0001|42501|42P07|42P01|42710|55000");

  private static final String RESUME = "SELECT pg_wal_replay_resume()";

  private enum Protocol {
    SIMPLE,
    EXTENDED_WITH_LITERALS,
    UNNAMED,
    PREPARED
  }

  private final GeneratedWorkload workload;
  private final SplittableRandom random;
  private final Protocol protocol;
  private final Connection connection;

  /** For a session on the replica, a direct connection that makes that lag now and then. */
  private final @Nullable Connection brake;

  private boolean inBlock;
  private boolean failed;
  private int savepoints;
  private int statementsLeft;

  GeneratedSession(GeneratedWorkload workload, Rig rig, int number, SplittableRandom random)
      throws SQLException {
    this.workload = workload;
    this.random = random;
    protocol = Grammar.any(List.of(Protocol.values()), random);
    var options = new Properties();
    options.put("user", PostgresServer.USER);
    options.put("password", rig.production.password());
    options.put("socketTimeout", "180");
    options.put("preferQueryMode", protocol == Protocol.SIMPLE ? "simple" : "extended");
    options.put("prepareThreshold", protocol == Protocol.PREPARED ? "1" : "0");
    brake = rig.standby != null && number % 3 == 2 ? rig.standby.connect() : null;
    String url =
        number < workload.bypassing()
            ? rig.production.url()
            : brake != null
                ? rig.cluster.url(Rig.REPLICA_GATEWAY)
                : rig.cluster.url(number % 2 == 0 ? Rig.GATEWAY : Rig.OTHER_GATEWAY);
    connection = DriverManager.getConnection("jdbc:" + url.replaceFirst("//.*@", "//"), options);
    Rig.execute(connection, "SET default_transaction_isolation = '" + isolation() + "'");
    if (workload.inTurns() || brake != null) {
      Rig.execute(connection, "SET lock_timeout = '1ms'");
    }
  }

  /** False if it failed as contended statements do. */
  static boolean attempt(Connection connection, String sql, Object... arguments)
      throws SQLException {
    try {
      if (sql.startsWith("COPY")) {
        copy(connection, sql, arguments);
      } else if (arguments.length == 0) {
        Rig.execute(connection, sql);
      } else {
        Rig.run(connection, sql, arguments);
      }
      return true;
    } catch (SQLException error) {
      if (!EXPECTED.matcher(error.getSQLState()).matches()) {
        throw new SQLException(sql + ": " + error.getMessage(), error.getSQLState(), error);
      }
      return false;
    }
  }

  private static void copy(Connection connection, String sql, Object... lines) throws SQLException {
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    for (Object line : lines) {
      byte[] bytes = (line + "\n").getBytes(UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
    }
    copy.endCopy();
  }

  /** Sends one of these, or a command such as BEGIN. */
  void step(List<String> statements) throws SQLException {
    if (brake != null && random.nextInt(10) == 0) {
      Rig.execute(brake, random.nextInt(4) == 0 ? "SELECT pg_wal_replay_pause()" : RESUME);
    }
    if (!inBlock) {
      if (random.nextBoolean()) {
        runStatement(statements);
      } else {
        inBlock = true;
        statementsLeft = random.nextInt(1, 5);
        send(random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL " + isolation());
      }
    } else if (savepoints > 0 && random.nextInt(6) < (failed ? 5 : 1)) {
      savepoints = 1 + random.nextInt(savepoints);
      send("ROLLBACK TO s" + savepoints);
    } else if (failed || statementsLeft == 0) {
      inBlock = false;
      savepoints = 0;
      send(random.nextInt(failed ? 2 : 8) == 0 ? "ROLLBACK" : "COMMIT");
    } else if (random.nextInt(7) == 0) {
      send(
          savepoints > 0 && random.nextBoolean()
              ? "RELEASE s" + savepoints--
              : "SAVEPOINT s" + ++savepoints);
    } else {
      statementsLeft--;
      runStatement(statements);
    }
  }

  private String isolation() {
    return Grammar.any(workload.isolations(), random);
  }

  private void runStatement(List<String> statements) throws SQLException {
    String sql = Grammar.any(statements, random);
    for (int tries = 0; brake != null && tries < 8 && !sql.startsWith("SELECT"); tries++) {
      sql = Grammar.any(statements, random);
    }
    if (sql.startsWith("COPY")) {
      send(sql, random.ints(3, 1, workload.keys() + 1).mapToObj(it -> it + "\t" + it).toArray());
    } else if (protocol == Protocol.UNNAMED || protocol == Protocol.PREPARED) {
      send(
          ARGUMENT.matcher(sql).replaceAll("?"),
          ARGUMENT.matcher(sql).results().map(this::argument).toArray());
    } else {
      send(ARGUMENT.matcher(sql).replaceAll(kind -> literal(argument(kind))));
    }
  }

  private Object argument(MatchResult kind) {
    int key = 1 + random.nextInt(workload.keys());
    return switch (kind.group()) {
      case "?k" -> key;
      case "?n" -> random.nextInt(4) == 0 ? null : key;
      case "?a" -> random.ints(random.nextInt(4), 1, workload.keys() + 1).toArray();
      case "?d" -> LocalDate.of(2020, 1, key);
      case "?s" -> "s" + key % 4;
      default -> random.nextInt(100);
    };
  }

  private static String literal(Object value) {
    if (value instanceof int[] keys) {
      return Arrays.toString(keys).replace("[", "'{").replace("]", "}'");
    }
    return value instanceof String || value instanceof LocalDate
        ? "'" + value + "'"
        : String.valueOf(value);
  }

  private void send(String sql, Object... arguments) throws SQLException {
    try {
      failed = !attempt(connection, sql, arguments);
    } catch (SQLException error) {
      if (!(brake != null && error.getSQLState().equals("25006"))
          && !(WorkloadKind.of(workload.seed()).isRefusedAtTimes()
              && REFUSED.matcher(error.getSQLState()).matches())) {
        throw error;
      }
      failed = true;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    if (brake != null && !brake.isClosed()) {
      Rig.execute(brake, RESUME);
      brake.close();
    }
  }
}
