import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.*;
import org.antlr.v4.runtime.*;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.*;
import org.postgresql.core.*;

/**
 * Routes JDBC_URL CORPUS: times two ways to a parse tree. The corpus has zero bytes between
 * statements.
 */
public class Routes {
  /** The server prints its rewritten tree as a notice, and runs nothing. */
  static boolean server(Connection scratch, String sql) {
    try (Statement statement = scratch.createStatement()) {
      statement.setEscapeProcessing(false);
      ((BaseStatement) statement)
          .executeWithFlags(sql, QueryExecutor.QUERY_DESCRIBE_ONLY | QueryExecutor.QUERY_ONESHOT);
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        if (notice.getMessage().contains("rewritten parse tree")) return true;
      }
      return false;
    } catch (SQLException | RuntimeException unresolved) {
      return false;
    }
  }

  static boolean library(String sql) {
    var parser = new SQLParser(new CommonTokenStream(new SQLLexer(CharStreams.fromString(sql))));
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      parser.sql();
      return true;
    } catch (RuntimeException | StackOverflowError rejected) {
      return false;
    }
  }

  static void time(String name, List<String> statements, Predicate<String> route) {
    long began = System.nanoTime();
    long trees = statements.stream().filter(route).count();
    System.out.printf(
        "%s: %d of %d in %.3f s%n",
        name, trees, statements.size(), (System.nanoTime() - began) / 1e9);
  }

  public static void main(String[] arguments) throws Exception {
    Connection scratch = DriverManager.getConnection(arguments[0]);
    scratch
        .createStatement()
        .execute(
            "CREATE TEMP TABLE t (id int PRIMARY KEY, v int); SET log_min_messages = panic; SET"
                + " debug_print_rewritten = on; SET debug_pretty_print = off; SET"
                + " client_min_messages = log");
    List<String> corpus =
        Stream.of(Files.readString(Path.of(arguments[1])).split("\0"))
            .filter(sql -> !sql.matches("(?s).*\\$[0-9].*"))
            .toList();
    Map<String, Predicate<String>> routes =
        new TreeMap<>(Map.of("library", Routes::library, "a server", sql -> server(scratch, sql)));
    routes.forEach(
        (name, route) -> {
          time(name + ", cold", corpus, route);
          time(name + ", warm", corpus, route);
          for (int n : new int[] {15000, 30000, 60000}) {
            time(
                name + ", rows " + n,
                List.of("INSERT INTO t VALUES (0, 0)" + ", (1, 0)".repeat(n)),
                route);
          }
          for (int n : new int[] {25, 50, 100, 200}) {
            time(
                name + ", brackets " + n,
                List.of(
                    "SELECT id FROM t WHERE " + "(".repeat(n) + "v = 0" + " OR v = 1)".repeat(n)),
                route);
          }
          for (int n : new int[] {250, 500, 1000}) {
            time(
                name + ", patterns " + n,
                List.of("SELECT id FROM t WHERE v = 0" + " OR v::text LIKE 'a'".repeat(n)),
                route);
          }
        });
  }
}
