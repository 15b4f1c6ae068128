package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;
import reprise.pgtypes.TimeZones;

/** The store and PostgreSQL give the same rows, types, names, tags and SQLSTATEs. */
class DifferentialIT {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 100);
  private static final int STATEMENTS_PER_SEED = 200;

  private static PostgresServer server;
  private static PostgresClient postgres;

  private final List<String> differences = new ArrayList<>();
  private final Map<String, Integer> outcomes = new TreeMap<>();

  @BeforeAll
  static void start() throws Exception {
    server = PostgresClient.startServer();
    postgres = new PostgresClient(server);
  }

  @AfterAll
  static void stop() throws IOException {
    postgres.close();
    server.close();
  }

  /** Each line of the file is a statement. Any COPY data follows a less-than sign between tabs. */
  @Test
  void chosenStatements() throws IOException {
    String script;
    try (var in = getClass().getResourceAsStream("statements.sql")) {
      script = new String(in.readAllBytes(), UTF_8);
    }
    for (boolean inline : List.of(true, false)) {
      StoreSession store = fresh("UTC");
      store.inline = inline;
      for (String line :
          script.lines().filter(text -> !text.isBlank() && !text.startsWith("--")).toList()) {
        String[] parts = line.split("\t<\t", -1);
        Query query = Query.copy(parts[0], parts.length > 1 ? parts[1].translateEscapes() : "");
        Answer expected = postgres.run(query);
        Answer actual = store.run(query);
        if (!actual.equals(expected)) {
          differences.add(
              line + "\n  PostgreSQL " + expected + "\n  store      " + actual + store.message);
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @Test
  void randomStatements() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS && differences.size() < 20; seed++) {
      compare(seed);
    }
    System.out.println("outcomes: " + outcomes);
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(outcomes.get("rows")).isGreaterThan(SEEDS * STATEMENTS_PER_SEED / 4);
    assertThat(outcomes).containsKeys("22003", "22001", "22012", "23502", "23505", "21000");
  }

  private void compare(int seed) throws IOException {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    StoreSession store = fresh(List.of("UTC", "America/New_York", "Asia/Kolkata").get(seed % 3));
    var sql = new RandomSql(random, "orders");
    String context = "seed " + seed + ": " + sql.create;
    boolean same = agree(store, Query.of(sql.create), context) != null;
    for (int done = 0; same && done < STATEMENTS_PER_SEED; ) {
      store.begin();
      postgres.run(Query.of("begin"));
      boolean failed = false;
      for (int left = 1 + random.nextInt(4); left > 0 && !failed; left--, done++) {
        store.inline = random.nextBoolean();
        postgres.run(Query.of("savepoint statement"));
        Answer answer = agree(store, sql.next(), context);
        same = answer != null;
        failed = !same || answer.failed();
      }
      postgres.run(Query.of(failed ? "rollback" : "commit"));
      if (failed) {
        store.rollback();
        // The store reserves a statement's serial values at once, so a failure can skip more.
        Long drawn = store.counters.get(sql.sequence() + "#1");
        postgres.run(
            Query.of(
                "select setval('%s', %s)"
                    .formatted(sql.sequence(), drawn == null ? "1, false" : drawn)));
      } else {
        store.commit();
      }
    }
    if (same) {
      agree(store, new Query("select * from orders", List.of(), false, false, ""), context);
    }
  }

  /** The answer, or null if the two differ. */
  private Answer agree(StoreSession store, Query query, String context) throws IOException {
    Answer expected = postgres.run(query);
    Answer actual = store.run(query);
    if (query.ordered() ? actual.equals(expected) : actual.sorted().equals(expected.sorted())) {
      outcomes.merge(
          actual.failed() ? actual.sqlState() : actual.rows().isEmpty() ? "no rows" : "rows",
          1,
          Integer::sum);
      return actual;
    }
    // Of several bad rows in one statement, which is reported first is not defined.
    if (isAboutData(expected) && isAboutData(actual) && someRowGives(query, actual)) {
      outcomes.merge("another error first", 1, Integer::sum);
      return actual;
    }
    List<String> parameters =
        query.parameters().stream()
            .map(p -> p.oid() + ":" + (p.value() == null ? null : new String(p.value(), UTF_8)))
            .toList();
    differences.add(
        "%s\n  %s %s%s\n  PostgreSQL %s\n  store      %s %s"
            .formatted(
                context,
                query.sql(),
                parameters,
                query.copyData(),
                expected,
                actual,
                actual.failed() ? store.message : ""));
    return null;
  }

  /** Whether PostgreSQL fails in that way when the table has only one of its rows. */
  private static boolean someRowGives(Query query, Answer failure) throws IOException {
    Query undo = Query.of("rollback to statement");
    postgres.run(undo);
    for (String row : postgres.run(Query.of("select ctid::text from orders")).rows()) {
      postgres.run(Query.of("delete from orders where ctid <> '" + row + "'"));
      Answer alone = postgres.run(query);
      postgres.run(undo);
      if (alone.equals(failure)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAboutData(Answer answer) {
    return answer.sqlState().startsWith("2");
  }

  private static StoreSession fresh(String zone) throws IOException {
    for (String sql :
        List.of(
            "drop schema public cascade", "create schema public", "set time zone '" + zone + "'")) {
      assertThat(postgres.run(Query.of(sql)).sqlState()).isEmpty();
    }
    var store = new StoreSession();
    store.zone = TimeZones.parse(zone);
    return store;
  }
}
