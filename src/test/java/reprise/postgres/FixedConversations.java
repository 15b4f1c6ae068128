package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Message;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;

/** Chosen messages on {@link TransparencyIT}'s tables, and a client that says them. */
final class FixedConversations {
  private static final List<String> QUERIES =
      List.of(
          "",
          ";",
          " -- nothing",
          "SELECT 1;;",
          "SELECT $1",
          "CALL add($1)",
          "CREATE TABLE never AS SELECT $1",
          "SET LOCAL datestyle = German; SELECT date '2020-01-02'",
          "SET timezone = 'Asia/Tokyo'; COMMIT; SET timezone = 'Europe/Oslo'; SELECT 1 / 0",
          "SELECT set_config('timezone', 'UTC', false)",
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
  static final List<List<Frame>> COPY_CASES =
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
  static final List<Frame> ERROR_AFTER_A_COPY =
      frames(
          new Frontend.Query("COPY t FROM STDIN; SELECT 1 / 0"),
          data("40\ta\n"),
          sync(),
          Frontend.Signal.COPY_DONE);

  static final List<List<Frame>> UNRULY_CASES =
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

  private final Env env;
  private final Rig rig;
  private final Address address;
  private final List<String> heard = new ArrayList<>();
  private WireClient client;

  FixedConversations(Env env, Rig rig, Address address) {
    this.env = env;
    this.rig = rig;
    this.address = address;
    client = logIn(env, rig, address);
  }

  static WireClient logIn(Env env, Rig rig, Address address) {
    // The parser's notices come with their statements, and not ahead of the whole query.
    Map<String, String> login =
        Map.of("user", PostgresServer.USER, "database", "", "escape_string_warning", "off");
    return TestHosts.on(
        env, () -> WireClient.connect(env, address, rig.production.password(), login));
  }

  void leave() {
    TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
  }

  /** Goes through them all, and returns what each request got. */
  List<String> converse() throws SQLException {
    QUERIES.forEach(sql -> say(new Frontend.Query(sql)));
    pipelines();
    unusedBinds();
    portals();
    copies();
    earlySnapshot();
    leave();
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

  /**
   * The server counts a pipeline from its first Execute, and a Bind's probes must not start one.
   */
  private void unusedBinds() {
    for (String unused : List.of("SELECT v FROM t WHERE id = 1", "TABLE t", "DELETE FROM t")) {
      List<Frontend> bind = List.of(parse("", unused), WireClient.bind("unused", ""));
      for (String sql : List.of("VACUUM t", "DISCARD ALL", "REINDEX SCHEMA public")) {
        List<Frontend> alone = WireClient.extended(sql);
        sayAll(bind, alone, List.of(sync()));
        sayAll(bind, List.of(new Frontend.Query(sql)));
        sayAll(bind, alone, List.of(new Frontend.Execute("unused", 0), sync()));
        sayAll(bind, alone, bind, alone, WireClient.extended("SELECT 1"), alone, List.of(sync()));
      }
    }
    say(
        parse("", "VACUUM t"),
        WireClient.bind("first", ""),
        parse("late", "TABLE late"),
        WireClient.bind("unused", "late"),
        new Frontend.Execute("first", 0),
        sync());
    sayAll(
        List.of(WireClient.bind("kept", "late")),
        WireClient.extended("ANALYZE t"),
        List.of(new Frontend.Close(true, "kept"), sync()));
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
  private void earlySnapshot() throws SQLException {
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
    client = logIn(env, rig, address);
    say(new Frontend.Query("INSERT INTO t VALUES (50, 'unseen')"));
    leave();
    client = reader;
    pipeline("SHOW work_mem", "SELECT v FROM t WHERE id = 50");
  }

  private void pipeline(String... statements) {
    Stream<Frontend> messages =
        Stream.of(statements).flatMap(sql -> WireClient.extended(sql).stream());
    say(Stream.concat(messages, Stream.of(sync())).toArray(Message[]::new));
  }

  @SafeVarargs
  private void sayAll(List<? extends Frontend>... parts) {
    var messages = new ArrayList<Frontend>();
    for (List<? extends Frontend> part : parts) {
      messages.addAll(part);
    }
    say(messages.toArray(Message[]::new));
  }

  void say(Message... messages) {
    WireClient.Reply reply = TestHosts.on(env, () -> client.send(messages));
    heard.add(
        List.of(messages) + " -> " + reply.messages().stream().map(Talker::describe).toList());
    heard.set(heard.size() - 1, heard.getLast().replaceAll("\\[B@\\w+", ""));
  }

  private static List<Frame> frames(Frontend... messages) {
    return Stream.of(messages).map(Conversation::frame).toList();
  }

  static Frontend parse(String name, String sql, Integer... types) {
    return new Frontend.Parse(name, sql, List.of(types));
  }

  private static Frontend data(String text) {
    return new Frontend.CopyData(text.getBytes(UTF_8));
  }

  static Frontend sync() {
    return Frontend.Signal.SYNC;
  }
}
