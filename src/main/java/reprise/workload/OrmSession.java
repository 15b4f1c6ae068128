package reprise.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends an application's statements as an ORM does. Each {@code ?} in one is an argument. It counts
 * requests as a capture does: BEGIN is none, and an autocommit write is a write and a commit.
 */
final class OrmSession {
  enum Style {
    /** Named statements with parameters. The driver sends BEGIN with a block's first statement. */
    PREPARED,
    /** Simple queries with literals, each with a trace comment of its own. */
    TRACED_LITERALS;

    Map<String, String> properties() {
      return this == PREPARED ? Map.of() : Map.of("preferQueryMode", "simple");
    }
  }

  /** Columns count from 0. */
  record Row(@Nullable String[] values) {
    long number(int column) {
      return Long.parseLong(requireNonNull(values[column]));
    }

    BigDecimal decimal(int column) {
      return new BigDecimal(requireNonNull(values[column]));
    }
  }

  interface Block {
    void run() throws SQLException;
  }

  private static final List<String> WRITES = List.of("INSERT", "UPDATE", "DELETE");

  final int number;
  final RandomGenerator random;

  private final Connection primary;
  private final @Nullable Connection replica;
  private Connection connection;
  private final Style style;
  private final Traffic.Driver driver;
  private String route = "";
  private int requests;
  private boolean inBlock;

  OrmSession(
      int number,
      Connection primary,
      @Nullable Connection replica,
      Style style,
      Traffic.Driver driver,
      RandomGenerator random) {
    this.number = number;
    this.primary = primary;
    this.replica = replica;
    connection = primary;
    this.style = style;
    this.driver = driver;
    this.random = random;
  }

  /** Does not follow from the seed, so that a second load on one database repeats no key. */
  static UUID newKey() {
    return new UUID(ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());
  }

  static long[] column(List<Row> rows, int column) {
    return rows.stream().mapToLong(row -> row.number(column)).toArray();
  }

  static String repeated(String item, int times) {
    return String.join(", ", Collections.nCopies(times, item));
  }

  /** Returns how many requests it made. A block that loses a conflict is not tried again. */
  int serve(OrmApplication.Route served) throws SQLException {
    route = served.name();
    connection = served.onlyReads() && replica != null ? replica : primary;
    requests = 0;
    try {
      served.work().run(this);
    } catch (SQLException error) {
      driver.lostConflict(error);
    }
    return requests;
  }

  void transaction(Block block) throws SQLException {
    if (style == Style.PREPARED) {
      connection.setAutoCommit(false);
    } else {
      sendAsText("BEGIN");
    }
    inBlock = true;
    try {
      block.run();
    } catch (SQLException error) {
      if (!connection.isClosed()) {
        end("ROLLBACK");
      }
      throw error;
    }
    end("COMMIT");
  }

  private void end(String command) throws SQLException {
    inBlock = false;
    run(command);
    connection.setAutoCommit(true);
  }

  List<Row> run(String sql, Object... arguments) throws SQLException {
    long sent = System.nanoTime();
    try {
      return style == Style.PREPARED
          ? sendPrepared(sql, arguments)
          : sendAsText(withLiterals(sql, arguments));
    } finally {
      for (int left = !inBlock && WRITES.stream().anyMatch(sql::startsWith) ? 2 : 1;
          left > 0;
          left--) {
        requests++;
        driver.answered(sent);
      }
    }
  }

  void close() throws SQLException {
    try (primary) {
      if (replica != null) {
        replica.close();
      }
    }
  }

  private List<Row> sendPrepared(String sql, Object[] arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      return statement.execute() ? read(statement.getResultSet()) : List.of();
    }
  }

  private List<Row> sendAsText(String sql) throws SQLException {
    String span = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    String traced =
        sql + " /*route='" + route + "',traceparent='00-" + span + span + "-" + span + "-01'*/";
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(traced) ? read(statement.getResultSet()) : List.of();
    }
  }

  private static String withLiterals(String sql, Object[] arguments) {
    var text = new StringBuilder();
    int from = 0;
    for (Object argument : arguments) {
      int mark = sql.indexOf('?', from);
      text.append(sql, from, mark).append(literal(argument));
      from = mark + 1;
    }
    return text.append(sql, from, sql.length()).toString();
  }

  private static String literal(Object value) {
    return switch (value) {
      case Number number -> number.toString();
      case long[] array ->
          Arrays.stream(array).mapToObj(Long::toString).collect(joining(",", "'{", "}'"));
      default -> "'" + value.toString().replace("'", "''") + "'";
    };
  }

  private static List<Row> read(ResultSet result) throws SQLException {
    int columns = result.getMetaData().getColumnCount();
    var rows = new ArrayList<Row>();
    while (result.next()) {
      @Nullable String[] values = new String[columns];
      for (int i = 0; i < columns; i++) {
        values[i] = result.getString(i + 1);
      }
      rows.add(new Row(values));
    }
    return rows;
  }
}
