package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.model.ByteWriter;
import reprise.pgwire.Backend;
import reprise.pgwire.Frontend;
import reprise.pgwire.Message;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * The same messages go to the server directly, through an idle gateway and through a recording one.
 * Every reply must be the same, and the recording must replay.
 */
class TransparencyIT {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v text);
      INSERT INTO t SELECT i, 'v' || i FROM generate_series(1, 5) i;
      CREATE TABLE late (id int PRIMARY KEY, t int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
      CREATE TABLE numbered (id serial PRIMARY KEY, v text);
      CREATE PROCEDURE batch() LANGUAGE plpgsql AS 'BEGIN UPDATE t SET v = v; COMMIT; END';
      CREATE FUNCTION rewind(back boolean) RETURNS bigint LANGUAGE sql AS $$ SELECT CASE WHEN back
        THEN setval('numbered_id_seq', 100, false) ELSE nextval('numbered_id_seq') END $$;
      CREATE PROCEDURE add(n int) LANGUAGE sql AS 'INSERT INTO t VALUES (n, ''added'')';
      CREATE FUNCTION loud(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN RAISE NOTICE 'planned'; RETURN n; END $$;
      """;

  /**
   * A failing write's columns may be described first, and a COMMIT that fails in an implicit block
   * may not warn first that no block is open.
   */
  private static final String BEFORE_AN_ERROR = "\\[id:23:0]|N.*no transaction in progress.*";

  private static final int CONVERSATIONS = Integer.getInteger("conversations", 20);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final List<String> QUERIES =
      List.of(
          "",
          ";",
          " -- nothing",
          "SELECT 1;;",
          "SELECT $1",
          "SELEC 1",
          "SELECT nope FROM t",
          "SELECT 1 / (id - 3) FROM t",
          "SELECT 'é'; SELECT nope",
          "SELECT * FROM t ORDER BY id",
          "INSERT INTO t VALUES (6, 'a'); INSERT INTO t VALUES (1, 'b'); SELECT 1",
          "INSERT INTO t VALUES (7, 'a'); COMMIT; SELEC 1",
          "INSERT INTO t VALUES (8, 'a'); COMMIT; SELECT 1 / 0",
          "BEGIN; UPDATE t SET v = 'x' WHERE id = 1; SELEC; COMMIT",
          "ROLLBACK",
          "SELECT 1; SELEC 2",
          "BEGIN",
          "INSERT INTO t VALUES (9, 'a'); COMMIT; SELEC 1",
          "ROLLBACK; SELEC 1",
          "ROLLBACK",
          "SELECT 1; COMMIT; SELECT date '2020-01-02'",
          "SELECT 1; COMMIT; SELECT date 2020",
          "DECLARE b BINARY CURSOR FOR SELECT 1; FETCH b",
          "LOCK t; SET LOCAL work_mem = '1MB'; SHOW work_mem",
          "LOCK t; SELECT 1 / 0",
          "LOCK t",
          "SELECT 1; VACUUM t",
          "VACUUM t",
          "ANALYZE t",
          "SAVEPOINT lonely",
          "DECLARE lonely CURSOR FOR SELECT 1",
          "COMMIT",
          "BEGIN",
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
          "LOCK t IN SHARE MODE",
          "UPDATE t SET v = v || '!' WHERE id < 3",
          "SAVEPOINT \"A\"",
          "SELECT 1 / 0",
          "SELECT 1",
          "ROLLBACK TO \"A\"",
          "DELETE FROM t WHERE id = 5",
          "COMMIT AND CHAIN",
          "DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id",
          "FETCH 2 FROM c",
          "END",
          "BEGIN READ ONLY",
          "DELETE FROM t",
          "COMMIT",
          "INSERT INTO late VALUES (1, 99)",
          "BEGIN",
          "INSERT INTO late VALUES (1, 99)",
          "COMMIT",
          "INSERT INTO numbered (v) VALUES ('a'), ('b') RETURNING id",
          "SELECT currval('numbered_id_seq'), lastval(), nextval('numbered_id_seq')",
          "PREPARE p(int) AS UPDATE t SET v = 'p' WHERE id = $1 RETURNING id",
          "EXECUTE p(2)",
          "DEALLOCATE ALL",
          "SELECT 2",
          "SET datestyle = 'German'",
          "SELECT date '2020-01-02'",
          "DISCARD ALL",
          "SELECT date '2020-01-02'",
          "CALL add(20)",
          "DO $$ BEGIN RAISE NOTICE 'hi'; UPDATE t SET v = 'do' WHERE id = 20; END $$",
          "LISTEN news",
          "NOTIFY news",
          "COPY (SELECT * FROM t ORDER BY id) TO STDOUT",
          "COPY missing FROM STDIN",
          "CREATE TEMP TABLE scratch AS SELECT * FROM t",
          "SELECT count(*) FROM scratch",
          "CREATE TABLE made (id int PRIMARY KEY, n int)",
          "INSERT INTO made VALUES (1, 1)",
          "ALTER TABLE made ADD c int DEFAULT 3",
          "SELECT * FROM made",
          "SELECT pg_advisory_lock(1), pg_advisory_unlock(1)");

  @TempDir Path folder;
  private Env env;
  private WireClient client;
  private List<String> heard;
  private boolean syncs;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsCannotTellThatTheyAreRecorded(boolean newerProduction) throws Exception {
    Path bin = newerProduction ? Rig.newerBin() : Rig.olderBin();
    try (var rig = new Rig(bin, Rig.newerBin());
        var hosts = new TestHosts()) {
      env = hosts.loop(folder);
      Address gateway = rig.cluster.node(Rig.GATEWAY).data();
      rig.reset(SCHEMA);
      List<String> direct = converse(rig, new Address("127.0.0.1", rig.production.port()));
      rig.reset(SCHEMA);
      assertThat(converse(rig, gateway)).containsExactlyElementsOf(direct);
      rig.reset(SCHEMA);
      String capture = rig.capture(() -> converse(rig, gateway));
      assertThat(heard).containsExactlyElementsOf(direct);
      rig.expectConsistent(capture);

      rig.reset(SCHEMA);
      compareRandomConversations(rig, gateway);

      String gapped = rig.start();
      rig.cluster.psql(Rig.GATEWAY, "CALL batch()").expect(0);
      rig.cluster.psql(Rig.GATEWAY, "DO 'BEGIN CALL batch(); END'").expect(0);
      rig.cluster.psql(Rig.GATEWAY, "INSERT INTO numbered SELECT rewind(true)").expect(0);
      assertThat(rig.cluster.psql(Rig.GATEWAY, "LOCK t; PREPARE TRANSACTION 'p'").err())
          .contains("no transaction in progress");
      assertThat(rig.cluster.run("capture", "stop", gapped).expect(3).out()).contains("may commit");
    }
  }

  private void compareRandomConversations(Rig rig, Address gateway) throws Exception {
    try (var server = rig.production.connect()) {
      // Without them, PostgreSQL 18 itself loses track of its transaction.
      syncs = server.getMetaData().getDatabaseMajorVersion() >= 18;
    }
    var direct = new ArrayList<List<String>>();
    for (int i = 0; i < CONVERSATIONS; i++) {
      direct.add(converse(rig, new Address("127.0.0.1", rig.production.port()), FIRST_SEED + i));
    }
    Rig.Work compare =
        () -> {
          var softly = new SoftAssertions();
          for (int i = 0; i < CONVERSATIONS; i++) {
            int seed = FIRST_SEED + i;
            softly
                .assertThat(String.join("\n", converse(rig, gateway, seed)))
                .as(() -> "seed " + seed + ": " + new Conversation(seed, syncs).messages)
                .isEqualTo(String.join("\n", direct.get(i)));
          }
          softly.assertAll();
        };
    compare.run();
    rig.expectConsistent(rig.capture(() -> amidCommits(rig, compare)));
  }

  /** Commits that land during a Bind make the gateway bind, or run, a query again. */
  private static void amidCommits(Rig rig, Rig.Work work) throws Exception {
    var done = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var writer = rig.production.connect("template1")) {
      Future<?> commits =
          threads.submit(
              () -> {
                while (!done.get()) {
                  Rig.execute(
                      writer,
                      "DO 'BEGIN FOR i IN 1..100 LOOP PERFORM txid_current(); COMMIT; PERFORM"
                          + " count(*) FROM generate_series(1, 500); END LOOP; END'");
                }
                return null;
              });
      try {
        work.run();
      } finally {
        done.set(true);
      }
      commits.get();
    }
  }

  /**
   * Sends without waiting for replies, in bursts. Notifications and changed settings may come at
   * any time, so only their sum counts.
   */
  private List<String> converse(Rig rig, Address address, long seed) {
    logIn(rig, address);
    CompletableFuture<List<Backend>> replies =
        TestHosts.on(env, () -> CompletableFuture.completedFuture(client.untilClosed()));
    var bursts = new Random(seed);
    List<Frontend> messages = new Conversation(seed, syncs).messages;
    for (int from = 0, to; from < messages.size(); from = to) {
      to = Math.min(messages.size(), from + 1 + bursts.nextInt(12));
      List<Frontend> burst = messages.subList(from, to);
      TestHosts.on(
          env,
          () -> {
            burst.forEach(client.wire::send);
            return Futures.sleep(env, Duration.ofNanos(200_000));
          });
    }
    var lines = new ArrayList<String>();
    var untimed = new TreeMap<String, String>();
    for (Backend reply : TestHosts.on(env, () -> replies)) {
      if (reply instanceof Backend.ParameterStatus setting) {
        untimed.put(setting.name(), setting.value());
      } else if (reply.type() == 'A') {
        untimed.put("notified", "yes");
      } else {
        if (reply.type() == 'E' && !lines.isEmpty() && lines.getLast().matches(BEFORE_AN_ERROR)) {
          lines.removeLast();
        }
        lines.add(describe(reply));
      }
    }
    untimed.values().removeIf(value -> value.equals("ISO, MDY"));
    lines.add(untimed.toString());
    return lines;
  }

  private void logIn(Rig rig, Address address) {
    Map<String, String> login = Map.of("user", PostgresServer.USER);
    client =
        TestHosts.on(env, () -> WireClient.connect(env, address, rig.production.password(), login));
  }

  private List<String> converse(Rig rig, Address address) {
    heard = new ArrayList<>();
    logIn(rig, address);
    QUERIES.forEach(sql -> say(new Frontend.Query(sql)));
    pipelines();
    portals();
    copies();
    TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
    return heard;
  }

  private void pipelines() {
    pipeline(
        "INSERT INTO t VALUES (30, 'a')", "SELECT count(*) FROM t", "DELETE FROM t WHERE id = 2");
    pipeline(
        "INSERT INTO t VALUES (31, 'a')", "INSERT INTO t VALUES (31, 'b')", "SELECT 1", "COMMIT");
    pipeline("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1", "COMMIT", "VACUUM t");
    pipeline("BEGIN", "SELECT nope", "ROLLBACK");
    pipeline("SELECT 1");
    pipeline("ROLLBACK", "INSERT INTO late VALUES (2, 99)");
    say(
        parse("sum", "SELECT $1 + $2, $3::text IS NULL, $4::bytea", 23, 20),
        new Frontend.Describe(false, "sum"),
        sync());
    say(parse("sum", "SELECT 1"), sync());
    for (byte[] text : Arrays.asList(null, new byte[0])) {
      List<byte[]> values =
          Arrays.asList(new byte[] {0, 0, 0, 1}, new byte[8], text, new byte[] {1, 0, 1});
      say(
          new Frontend.Bind("", "sum", List.of(1), values, List.of(1)),
          new Frontend.Execute("", 0),
          sync());
    }
    say(WireClient.bind("", "sum", 1), new Frontend.Execute("", 0), sync());
    say(WireClient.bind("", "sum", "x", 1, 1, 1), new Frontend.Execute("", 0), sync());
    say(new Frontend.Close(false, "sum"), WireClient.bind("", "sum"), sync());
    say(new Frontend.Execute("none", 0), sync());
    say(sync());
  }

  private void portals() {
    say(new Frontend.Query("BEGIN"));
    say(
        parse("all", "SELECT * FROM t ORDER BY id"),
        WireClient.bind("a", "all"),
        WireClient.bind("b", "all"),
        sync());
    say(new Frontend.Execute("a", 2), Frontend.Signal.FLUSH, new Frontend.Execute("b", 1), sync());
    say(new Frontend.Query("INSERT INTO numbered (v) VALUES ('between')"));
    say(
        new Frontend.Execute("a", 2),
        new Frontend.Execute("a", 0),
        new Frontend.Execute("a", 0),
        sync());
    say(new Frontend.Query("COMMIT"));

    say(new Frontend.Query("BEGIN"));
    say(WireClient.bind("a", "all"), parse("", "ROLLBACK"), WireClient.bind("a", ""), sync());
    say(new Frontend.Execute("a", 0), sync());
    say(new Frontend.Query("SHOW work_mem"));
    say(new Frontend.Query("ROLLBACK"));
  }

  private void copies() {
    say(new Frontend.Query("COPY numbered (v) FROM STDIN"));
    say(data("one\n\\N\ntw"), data("o\n"), Frontend.Signal.COPY_DONE);
    say(new Frontend.Query("COPY t FROM STDIN"));
    say(data("40\ta\n"), new Frontend.CopyFail("changed my mind"));
    say(new Frontend.Query("COPY t FROM STDIN; SELECT 1"));
    say(data("not a number\ta\n"), Frontend.Signal.COPY_DONE);
    pipeline("COPY t FROM STDIN");
    say(data("41\t\\N\n"), Frontend.Signal.COPY_DONE, sync());
    say(new Frontend.Query("SELECT * FROM numbered, t WHERE t.id > 39"));
  }

  private void pipeline(String... statements) {
    Stream<Frontend> messages =
        Stream.of(statements).flatMap(sql -> WireClient.extended(sql).stream());
    say(Stream.concat(messages, Stream.of(sync())).toArray(Message[]::new));
  }

  private void say(Message... messages) {
    WireClient.Reply reply = TestHosts.on(env, () -> client.send(messages));
    heard.add(
        List.of(messages)
            + " -> "
            + reply.messages().stream().map(TransparencyIT::describe).toList());
    heard.set(heard.size() - 1, heard.getLast().replaceAll("\\[B@\\w+", ""));
  }

  /** Leaves out process IDs, tables' OIDs and where in the server's source a message is from. */
  private static String describe(Backend message) {
    return switch (message) {
      case Backend.RowDescription row ->
          row.columns().stream()
              .map(c -> c.name() + ":" + c.type() + ":" + c.format())
              .toList()
              .toString();
      case Backend.Other other -> "" + other.type();
      default -> {
        var out = new ByteWriter();
        message.writeBody(out);
        yield message.type()
            + new String(out.toArray(), UTF_8)
                .replace('\0', '|')
                .replaceAll("\\|L\\d+|\\|R\\w*(Savepoint|TransactionBlock)", "");
      }
    };
  }

  private static Frontend parse(String name, String sql, Integer... types) {
    return new Frontend.Parse(name, sql, List.of(types));
  }

  private static Frontend data(String text) {
    return new Frontend.CopyData(text.getBytes(UTF_8));
  }

  private static Frontend sync() {
    return Frontend.Signal.SYNC;
  }
}
