package reprise.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import reprise.model.Failure;

/** A blocking connection for control work, off the loop. The server's errors become failures. */
public final class Database implements AutoCloseable {
  /** Makes values print and parse the same on every server. */
  public static final Map<String, String> PRINTING =
      Map.of(
          "search_path", "pg_catalog",
          "DateStyle", "ISO",
          "TimeZone", "UTC",
          "IntervalStyle", "postgres",
          "extra_float_digits", "3",
          "bytea_output", "hex",
          "lc_monetary", "C",
          "array_nulls", "on",
          "xmloption", "content",
          "quote_all_identifiers", "off");

  /** Those, and what keeps users' settings from ending the work. */
  private static final String SETTINGS =
      PRINTING.entrySet().stream()
              .map(it -> "SET %s = '%s';".formatted(it.getKey(), it.getValue()))
              .collect(joining())
          + "SET row_security = off; SET lock_timeout = '60s'; SET jit = off;"
          + " SET standard_conforming_strings = on";

  /** The settings that end slow or idle work, each with the first version that has it. */
  private static final Map<String, Integer> TIMEOUTS =
      Map.of(
          "statement_timeout", 0,
          "idle_in_transaction_session_timeout", 0,
          "idle_session_timeout", 14,
          "transaction_timeout", 17);

  private static final String IDLE_SESSION_TIMEOUT = "57P05";
  private static final String DEADLOCK = "40P01";
  private static final String LOCK_TIMEOUT = "55P03";
  private static final String SHORTAGE = "53";
  private static final String SERVER_FAULT = "(08|53|57|58|XX)...";
  private static final int LOGIN_TRIES = 3;
  private static final int LOGIN_SECONDS = 5;

  private final ServerUrl url;
  private final Connection connection;
  private final @Nullable LinkWatch watch;

  public Database(ServerUrl url) {
    this(url.located(), Map.of());
  }

  /** A replication connection that runs SQL. It takes one of {@code max_wal_senders}. */
  public static Database asWalSender(ServerUrl url) {
    return new Database(
        url.located(),
        Map.of(
            "replication",
            "database",
            "preferQueryMode",
            "simple",
            "assumeMinServerVersion",
            "13"));
  }

  private Database(ServerUrl url, Map<String, String> options) {
    this.url = url;
    String target = targetOf(url);
    Properties properties = url.driverProperties();
    properties.putAll(options);
    // An error's detail may quote a row.
    properties.put("logServerErrorDetail", "false");
    var waits = new WatchedSockets.Waits(url.isOfACapture());
    Standstill.note(waits, url);
    watch = url.isOfACapture() ? new LinkWatch(url, waits::current, waits::cut) : null;
    properties.put("socketFactory", WatchedSockets.class.getName());
    try {
      connection =
          ScopedValue.where(WatchedSockets.WAITS, waits).call(() -> logIn(target, properties));
      if (watch != null) {
        watch.follow("pid = " + Pooling.processOf(connection));
      }
    } catch (SQLException error) {
      endWatch();
      Failure failure = failure(error);
      throw watch != null && isSilence(error)
          ? Failure.failed(Failure.Code.LINK_LOST, Failure.describe(failure))
          : failure;
    }
  }

  private static String targetOf(ServerUrl url) {
    String host = url.address().host();
    return "jdbc:postgresql://%s:%d/%s"
        .formatted(
            host.contains(":") ? "[" + host + "]" : host,
            url.address().port(),
            URLEncoder.encode(url.database(), UTF_8));
  }

  /** One value, by a session that sets and prepares nothing. So any pooler may be in between. */
  public static String askAnyServer(ServerUrl url, String query) {
    try {
      return askPlainly(url.located(), query);
    } catch (SQLException error) {
      throw Failure.failed(url + ": " + error.getMessage());
    }
  }

  static String askPlainly(ServerUrl url, String query) throws SQLException {
    Properties properties = url.driverProperties();
    properties.put("preferQueryMode", "simple");
    properties.put("assumeMinServerVersion", "13");
    properties.put("socketTimeout", Integer.toString(LOGIN_SECONDS));
    try (Connection connection = DriverManager.getConnection(targetOf(url), properties);
        var statement = connection.createStatement();
        var rows = statement.executeQuery(query)) {
      return rows.next() ? rows.getString(1) : "";
    }
  }

  /** As in a partition. A server that is down refuses. */
  private static boolean isSilence(SQLException error) {
    return error.getCause() instanceof SocketTimeoutException
        || error.getCause() instanceof NoRouteToHostException;
  }

  /** For a server that the work can do without. If it is away, {@code failed} is told why. */
  public static Optional<Database> ifAnswering(ServerUrl url, Consumer<String> failed) {
    var login = CompletableFuture.supplyAsync(() -> new Database(url), Thread::startVirtualThread);
    try {
      return Optional.of(login.copy().orTimeout(LOGIN_SECONDS, TimeUnit.SECONDS).join());
    } catch (CompletionException error) {
      login.thenAccept(Database::close);
      failed.accept(
          error.getCause() instanceof Failure it ? Failure.describe(it) : url + " is silent");
      return Optional.empty();
    }
  }

  /** A short idle_session_timeout can end a session before it is lifted, while classes load. */
  private static Connection logIn(String target, Properties properties) throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        Connection connection = DriverManager.getConnection(target, properties);
        Pooling.requireOwnProcess(connection, target, properties);
        try (var statement = connection.createStatement()) {
          statement.execute(
              timeouts(connection).stream().map(name -> "SET " + name + " = 0;").collect(joining())
                  + SETTINGS);
        }
        return connection;
      } catch (SQLException error) {
        if (tries == LOGIN_TRIES || !IDLE_SESSION_TIMEOUT.equals(error.getSQLState())) {
          throw error;
        }
      }
    }
  }

  /** A name as SQL needs it. */
  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** A script that is kept beside a class. */
  public static String script(Class<?> owner, String name) {
    try (InputStream in = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** It names only the host that this session is on. */
  public ServerUrl url() {
    return url;
  }

  /** Whether a pooler stands in front of the server. */
  public boolean isPooled() {
    try {
      return Pooling.isPooled(connection);
    } catch (SQLException error) {
      throw failure(error);
    }
  }

  /** The names of the server's timeouts, which none of Reprise's own work is subject to. */
  public List<String> timeouts() {
    try {
      return timeouts(connection);
    } catch (SQLException error) {
      throw failure(error);
    }
  }

  private static List<String> timeouts(Connection connection) throws SQLException {
    int version = connection.getMetaData().getDatabaseMajorVersion();
    return TIMEOUTS.keySet().stream()
        .filter(it -> TIMEOUTS.getOrDefault(it, 0) <= version)
        .toList();
  }

  public void execute(String sql) {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    } catch (SQLException error) {
      throw failure(error);
    }
  }

  /** For a session that runs a user's code, which could replace the driver's named statements. */
  public void forgoNamedStatements() {
    try {
      connection.unwrap(PGConnection.class).setPrepareThreshold(0);
    } catch (SQLException error) {
      throw failure(error);
    }
    execute("DEALLOCATE ALL");
  }

  /** Every row as text, with NULL as the empty string. */
  public List<List<String>> rows(String sql, Object... arguments) {
    return query(
        sql,
        arguments,
        result -> {
          var rows = new ArrayList<List<String>>();
          while (result.next()) {
            var row = new ArrayList<String>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
              row.add(Objects.requireNonNullElse(result.getString(i), ""));
            }
            rows.add(row);
          }
          return rows;
        });
  }

  public void copyOut(String sql, OutputStream out) {
    copy(manager -> manager.copyOut(sql, out));
  }

  /** If the data fails to come, the connection is of no more use. */
  public void copyIn(String sql, Stream<byte[]> data) {
    copy(
        manager -> {
          CopyIn copy = manager.copyIn(sql);
          for (Iterator<byte[]> chunks = data.iterator(); chunks.hasNext(); ) {
            byte[] chunk = chunks.next();
            copy.writeToCopy(chunk, 0, chunk.length);
          }
          return copy.endCopy();
        });
  }

  /**
   * Gives the reader each message of a logical slot after a position, with its own, until it
   * returns false. The server keeps what comes after the {@code confirmed} position.
   */
  public void readSlot(
      String slot, long after, LongSupplier confirmed, BiPredicate<Long, ByteBuffer> reader) {
    try {
      PGReplicationStream stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slot)
              .withStartPosition(LogSequenceNumber.valueOf(after))
              .withAutomaticFlush(false)
              .withSlotOption("skip-empty-xacts", true)
              .withStatusInterval(2, TimeUnit.SECONDS)
              .start();
      for (ByteBuffer next; (next = stream.read()) != null; ) {
        if (!reader.test(stream.getLastReceiveLSN().asLong(), next)) {
          return;
        }
        stream.setFlushedLSN(LogSequenceNumber.valueOf(confirmed.getAsLong()));
      }
    } catch (SQLException error) {
      throw failure(error);
    }
    throw Failure.failed(url + ": the server ended the stream of changes");
  }

  /** Ends it at once, from any thread. */
  public void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException error) {
      throw failure(error);
    }
  }

  /** The one value of a query, which is a {@code bytea}. */
  public byte[] bytes(String sql, Object... arguments) {
    return query(sql, arguments, result -> result.next() ? result.getBytes(1) : new byte[0]);
  }

  public List<String> column(String sql, Object... arguments) {
    return rows(sql, arguments).stream().map(List::getFirst).toList();
  }

  /** The second column by the first. */
  public Map<String, String> pairs(String sql, Object... arguments) {
    var pairs = new TreeMap<String, String>();
    rows(sql, arguments).forEach(row -> pairs.put(row.get(0), row.get(1)));
    return pairs;
  }

  public String text(String sql, Object... arguments) {
    return column(sql, arguments).getFirst();
  }

  public int minorVersion() {
    return (int) (number("SHOW server_version_num") % 10_000);
  }

  public long number(String sql, Object... arguments) {
    return Long.parseLong(text(sql, arguments));
  }

  public boolean isSuperuser() {
    return text("SHOW is_superuser").equals("on");
  }

  public boolean hasRole(String name) {
    return !rows("SELECT FROM pg_roles WHERE rolname = ?", name).isEmpty();
  }

  /** Whether the user has a role's rights, and may become that role. */
  public boolean mayActAs(String role) {
    String query =
        """
        SELECT FROM pg_roles WHERE rolname = ? AND pg_has_role(oid, 'USAGE') AND pg_has_role(oid,
          CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
        """;
    return !rows(query, role).isEmpty();
  }

  /** Keeps a restored database's event triggers from seeing Reprise's own changes to it. */
  public void muteEventTriggers() {
    execute(
        "SELECT set_config('session_replication_role', 'replica', false) FROM pg_event_trigger"
            + " WHERE evtname !~ '^reprise_(cut_off|commands|drops|tables)$'");
  }

  /** Where the WAL ends. */
  public long currentLsn() {
    return number("SELECT pg_current_wal_insert_lsn() - '0/0'");
  }

  /** In the WAL. The place for the next may be behind a new page's header. */
  public long endOfLastRecord() {
    return number(
        """
        SELECT lsn - CASE WHEN lsn % bytes_per_wal_segment = 40 THEN 40
                          WHEN lsn % wal_block_size = 24 THEN 24 ELSE 0 END
        FROM (SELECT pg_current_wal_insert_lsn() - '0/0') AS now (lsn), pg_control_init()
        """);
  }

  /** The server writes out its WAL within a moment of any commit, and may otherwise wait. */
  public void flushLog() {
    text("SELECT pg_current_xact_id()");
  }

  /** Tells this running server from any other, even from a copy of its files. */
  public String serverIdentity() {
    return text(
        "SELECT concat(system_identifier, '/', extract(epoch FROM pg_postmaster_start_time()))"
            + " FROM pg_control_system()");
  }

  /** Fails if its link was found to be lost, by whichever thread. */
  public void requireLink() {
    if (watch != null) {
      watch.requireLink();
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException error) {
      throw failure(error);
    } finally {
      endWatch();
    }
  }

  private void endWatch() {
    if (watch != null) {
      watch.close();
    }
  }

  private interface Copy {
    long run(CopyManager manager) throws SQLException, IOException;
  }

  private void copy(Copy copy) {
    try {
      copy.run(connection.unwrap(PGConnection.class).getCopyAPI());
    } catch (SQLException | IOException error) {
      throw failure(error);
    }
  }

  private interface Reader<T> {
    T read(ResultSet result) throws SQLException;
  }

  private <T> T query(String sql, Object[] arguments, Reader<T> reader) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      try (ResultSet result = statement.executeQuery()) {
        return reader.read(result);
      }
    } catch (SQLException error) {
      throw failure(error);
    }
  }

  private Failure failure(Exception error) {
    requireLink();
    Failure.Code code =
        switch (error instanceof SQLException it ? String.valueOf(it.getSQLState()) : "") {
          case DEADLOCK -> Failure.Code.DEADLOCK;
          case LOCK_TIMEOUT -> Failure.Code.LOCK_TIMEOUT;
          case String state when state.matches(SERVER_FAULT) -> Failure.Code.SERVER_FAULT;
          default -> Failure.Code.NONE;
        };
    return Failure.failed(code, url + ": " + ServerUrl.explain(error) + remedy(error));
  }

  /** The hint for a shortage names a setting. Any other may quote a row. */
  private static String remedy(Exception error) {
    ServerErrorMessage report =
        error instanceof PSQLException it ? it.getServerErrorMessage() : null;
    return report != null
            && report.getHint() != null
            && String.valueOf(report.getSQLState()).startsWith(SHORTAGE)
        ? " (" + report.getHint() + ")"
        : "";
  }
}
