package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Message;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;
import tools.jackson.databind.JsonNode;

/**
 * The same messages go to the server directly, through an idle gateway and through a recording one.
 * Every reply must be the same, and the recording must replay.
 */
class TransparencyIT {
  static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v text);
      INSERT INTO t SELECT i, 'v' || i FROM generate_series(1, 5) i;
      CREATE TABLE late (id int PRIMARY KEY, t int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
      CREATE VIEW seen AS SELECT DISTINCT id FROM t;
      CREATE TABLE numbered (id serial PRIMARY KEY, v text);
      CREATE PROCEDURE batch() LANGUAGE plpgsql AS 'BEGIN UPDATE t SET v = v; COMMIT; END';
      CREATE FUNCTION rewind(back boolean) RETURNS bigint LANGUAGE sql AS $$ SELECT CASE WHEN back
        THEN setval('numbered_id_seq', 100, false) ELSE nextval('numbered_id_seq') END $$;
      CREATE PROCEDURE add(n int) LANGUAGE sql AS 'INSERT INTO t VALUES (n, ''added'')';
      CREATE FUNCTION forget() RETURNS int LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; RETURN 1; END';
      CREATE FUNCTION tidy() RETURNS int LANGUAGE sql AS 'SELECT forget()';
      CREATE FUNCTION loud(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN RAISE NOTICE 'planned'; RETURN n; END $$;
      """;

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
          "INSERT INTO late VALUES (3, 1); SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM late",
          "INSERT INTO numbered (v) VALUES ('a'), ('b') RETURNING id",
          "SELECT currval('numbered_id_seq'), lastval(), nextval('numbered_id_seq')",
          "PREPARE p(int) AS UPDATE t SET v = 'p' WHERE id = $1 RETURNING id",
          "EXECUTE p(2)",
          "DEALLOCATE ALL",
          "SELECT 2",
          "DO 'BEGIN DEALLOCATE ALL; END'",
          "SELECT tidy()",
          "UPDATE t SET v = loud(id) WHERE id = 2 RETURNING v",
          "WITH twice AS (INSERT INTO t VALUES (1, 'a') RETURNING v) SELECT * FROM twice",
          "SET client_encoding = LATIN1",
          "SELECT 'é'; SELECT nope",
          "RESET client_encoding",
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

  /** Syncs that the server answers, and one that it ignores, in a COPY that fails. */
  private static final List<List<Frame>> COPY_CASES =
      Stream.of("COPY seen FROM STDIN", "COPY t FROM STDIN")
          .flatMap(
              copy ->
                  Stream.of(
                      frames(new Frontend.Query("SELECT 1; " + copy), data("bad\trow\n"), sync()),
                      frames(
                          parse("", copy),
                          WireClient.bind("", ""),
                          new Frontend.Execute("", 0),
                          sync(),
                          data("bad\trow\n"))))
          .map(
              start ->
                  Stream.concat(
                          start.stream(),
                          frames(
                              Frontend.Signal.COPY_DONE,
                              parse("", "TABLE late"),
                              sync(),
                              new Frontend.Query("TABLE late"))
                              .stream())
                      .toList())
          .toList();

  /** A Sync that a COPY has ignored, and then another statement's error. */
  private static final List<Frame> ERROR_AFTER_A_COPY =
      frames(
          new Frontend.Query("COPY t FROM STDIN; SELECT 1 / 0"),
          data("40\ta\n"),
          sync(),
          Frontend.Signal.COPY_DONE);

  private static final List<List<Frame>> UNRULY_CASES =
      List.of(
          Stream.of(
                  new Frontend.Query("SELECT 1"),
                  new Frontend.Close(false, ""),
                  WireClient.bind("", ""))
              .flatMap(
                  it ->
                      Stream.of(
                          Conversation.resized(it, 1),
                          Conversation.frame(sync()),
                          Conversation.resized(it, -1),
                          Conversation.frame(sync())))
              .toList(),
          frames(new Frontend.Query("PREPARE TRANSACTION 'x';;")),
          frames(
              new Frontend.Query("BEGIN; SELECT 1 / 0"),
              parse("", "PREPARE TRANSACTION 'x'"),
              WireClient.bind("", ""),
              new Frontend.Execute("", 0),
              sync(),
              new Frontend.Query("LOCK t; SELECT 1")));

  @TempDir Path folder;
  private Env env;
  private WireClient client;
  private List<String> heard;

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
      Rig.Work orderly = randomConversations(rig, gateway, false);
      Rig.Work unruly = randomConversations(rig, gateway, true);
      orderly.run();
      unruly.run();
      rig.expectConsistent(rig.capture(() -> amidCommits(rig, orderly)));

      String gapped = rig.start();
      amidCommits(rig, unruly);
      rig.cluster.psql(Rig.GATEWAY, "CALL batch()").expect(0);
      rig.cluster.psql(Rig.GATEWAY, "DO 'BEGIN CALL batch(); END'").expect(0);
      rig.cluster.psql(Rig.GATEWAY, "INSERT INTO numbered SELECT rewind(true)").expect(0);
      assertThat(rig.cluster.psql(Rig.GATEWAY, "LOCK t; PREPARE TRANSACTION 'p'").err())
          .contains("no transaction in progress");
      logIn(rig, gateway);
      say(parse("parsed", "SELECT 1"), sync());
      say(new Frontend.Query("EXECUTE parsed"));
      assertThat(rig.cluster.run("capture", "stop", gapped).expect(3).out())
          .contains("may commit", "with Parse or Bind");
    }
  }

  /** A portal misses what its own transaction wrote after its Bind, and a replay's would not. */
  @Test
  void aQueryBoundAheadOfItsTransactionsWriteIsNoMismatch() throws Exception {
    try (var rig = new Rig(false);
        var hosts = new TestHosts()) {
      env = hosts.loop(folder);
      heard = new ArrayList<>();
      rig.reset(SCHEMA);
      String capture =
          rig.capture(
              () -> {
                logIn(rig, rig.cluster.node(Rig.GATEWAY).data());
                for (String level : List.of("READ COMMITTED", "REPEATABLE READ")) {
                  say(new Frontend.Query("BEGIN ISOLATION LEVEL " + level));
                  say(parse("", "SELECT count(*) FROM t"), WireClient.bind("a", ""), sync());
                  say(new Frontend.Query("DELETE FROM t"));
                  say(new Frontend.Execute("a", 0), sync());
                  say(new Frontend.Query("ROLLBACK"));
                }
                TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
              });
      JsonNode result = rig.replay(capture).json();
      assertThat(result.get("mismatches").asLong()).isZero();
      assertThat(result.get("undecidable").asLong()).isEqualTo(2);
    }
  }

  /** Asks the server now, and returns the work of comparing a gateway's replies with those. */
  private Rig.Work randomConversations(Rig rig, Address gateway, boolean unruly) throws Exception {
    boolean syncs;
    try (var server = rig.production.connect()) {
      // Without them, PostgreSQL 18 itself loses track of its transaction.
      syncs = server.getMetaData().getDatabaseMajorVersion() >= 18;
    }
    var server = new Address("127.0.0.1", rig.production.port());
    var checks = new ArrayList<Consumer<SoftAssertions>>();
    var conversations = new ArrayList<List<Frame>>();
    for (int i = 0; i < CONVERSATIONS; i++) {
      conversations.add(new Conversation(FIRST_SEED + i, syncs, unruly).messages);
    }
    conversations.addAll(unruly ? UNRULY_CASES : COPY_CASES);
    conversations.add(ERROR_AFTER_A_COPY);
    for (int i = 0; i < conversations.size(); i++) {
      int seed = FIRST_SEED + i;
      List<Frame> messages = conversations.get(i);
      String direct = talk(rig, server, messages, seed);
      checks.add(
          softly ->
              softly
                  .assertThat(talk(rig, gateway, messages, seed))
                  .as(() -> "seed " + seed + Talker.show(messages))
                  .isEqualTo(direct));
    }
    return () -> SoftAssertions.assertSoftly(softly -> checks.forEach(it -> it.accept(softly)));
  }

  private String talk(Rig rig, Address address, List<Frame> messages, long seed) {
    logIn(rig, address);
    return String.join("\n", TestHosts.on(env, () -> Talker.talk(env, client, messages, seed)));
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

  private void logIn(Rig rig, Address address) {
    // The parser's notices come with their statements, and not ahead of the whole query.
    Map<String, String> login =
        Map.of("user", PostgresServer.USER, "database", "", "escape_string_warning", "off");
    client =
        TestHosts.on(env, () -> WireClient.connect(env, address, rig.production.password(), login));
  }

  private List<String> converse(Rig rig, Address address) throws SQLException {
    heard = new ArrayList<>();
    logIn(rig, address);
    QUERIES.forEach(sql -> say(new Frontend.Query(sql)));
    pipelines();
    portals();
    copies();
    earlySnapshot(rig, address);
    TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
    return heard;
  }

  private void pipelines() {
    pipeline(
        "INSERT INTO t VALUES (30, 'a')", "SELECT count(*) FROM t", "DELETE FROM t WHERE id = 2");
    pipeline(
        "INSERT INTO t VALUES (31, 'a')", "INSERT INTO t VALUES (31, 'b')", "SELECT 1", "COMMIT");
    pipeline("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1", "COMMIT", "VACUUM t");
    pipeline("VACUUM t", "DECLARE alone CURSOR FOR SELECT 1");
    pipeline("BEGIN", "SELECT nope", "ROLLBACK");
    pipeline("SELECT 1");
    pipeline("ROLLBACK", "INSERT INTO late VALUES (2, 99)");
    say(
        parse("sum", "SELECT $1 + $2, $3::text IS NULL, $4::bytea", 23, 20),
        new Frontend.Describe(false, "sum"),
        sync());
    say(parse("sum", "SELECT 1"), sync());
    say(parse("wide", "SELECT id, v, -id FROM t"), new Frontend.Describe(false, "wide"), sync());
    say(new Frontend.Bind("", "wide", List.of(), List.of(), List.of(0, 1)), sync());
    pipeline("REINDEX SCHEMA public", "UPDATE t SET v = 'next' WHERE id = 1");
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
    say(
        parse("unused", "SELECT 1"),
        parse("", "VACUUM t"),
        WireClient.bind("", ""),
        new Frontend.Execute("", 0),
        sync());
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

    say(new Frontend.Query("BEGIN"));
    say(parse("", "COMMIT"), WireClient.bind("a", ""), sync());
    say(new Frontend.Query("SELECT nope"));
    say(new Frontend.Execute("a", 0), sync());
    say(new Frontend.Query("SELECT 1"));
    say(new Frontend.Query("ROLLBACK"));

    say(new Frontend.Query("BEGIN"));
    say(parse("", "COPY t TO STDOUT"), WireClient.bind("unused", ""), sync());
    say(new Frontend.Query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"));
    say(
        WireClient.bind("a", "all"),
        WireClient.bind("b", "all"),
        new Frontend.Execute("b", 0),
        sync());
    say(new Frontend.Query("SAVEPOINT s"));
    say(parse("", "SELECT 1 / 0"), WireClient.bind("half", ""), sync());
    say(new Frontend.Execute("half", 0), sync());
    say(new Frontend.Query("ROLLBACK TO s"));
    say(WireClient.bind("a", "all"), sync());
    say(new Frontend.Execute("a", 0), sync());
    say(new Frontend.Query("ROLLBACK TO s"));
    say(new Frontend.Execute("a", 0), sync());
    say(new Frontend.Query("CLOSE ALL"));
    say(new Frontend.Describe(true, "b"), sync());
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

  /** A Parse with no probe ahead of it takes a snapshot, which then misses another's commit. */
  private void earlySnapshot(Rig rig, Address address) throws SQLException {
    say(new Frontend.Query("SET default_transaction_isolation = 'repeatable read'"));
    WireClient reader = client;
    env.execute(
        () ->
            Stream.of(parse("", "SELECT 'early'"), Frontend.Signal.FLUSH)
                .forEach(reader.wire::send));
    try (var direct = rig.production.connect()) {
      SetbacksIT.awaitRow(
          direct,
          "SELECT 1 FROM pg_stat_activity WHERE backend_xmin IS NOT NULL AND query = 'SELECT"
              + " ''early'''");
    }
    logIn(rig, address);
    say(new Frontend.Query("INSERT INTO t VALUES (50, 'unseen')"));
    TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
    client = reader;
    pipeline("SHOW work_mem", "SELECT v FROM t WHERE id = 50");
  }

  private void pipeline(String... statements) {
    Stream<Frontend> messages =
        Stream.of(statements).flatMap(sql -> WireClient.extended(sql).stream());
    say(Stream.concat(messages, Stream.of(sync())).toArray(Message[]::new));
  }

  private void say(Message... messages) {
    WireClient.Reply reply = TestHosts.on(env, () -> client.send(messages));
    heard.add(
        List.of(messages) + " -> " + reply.messages().stream().map(Talker::describe).toList());
    heard.set(heard.size() - 1, heard.getLast().replaceAll("\\[B@\\w+", ""));
  }

  private static List<Frame> frames(Frontend... messages) {
    return Stream.of(messages).map(Conversation::frame).toList();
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
