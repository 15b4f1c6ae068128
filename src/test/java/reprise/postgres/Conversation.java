package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import reprise.model.ByteWriter;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;

/** A random session on {@link TransparencyIT}'s tables, whose replies depend only on its seed. */
final class Conversation {
  /** Ends whatever was open, shows the rows, and leaves them as they were at first. */
  static final List<Frame> ENDING =
      Stream.of(
              new Frontend.CopyFail("over"),
              Frontend.Signal.SYNC,
              new Frontend.Query("ROLLBACK"),
              new Frontend.Query("DISCARD ALL"),
              new Frontend.Query("SELECT * FROM t ORDER BY id"),
              new Frontend.Query(
                  "DELETE FROM late; DELETE FROM t;"
                      + " INSERT INTO t SELECT i, 'v' || i FROM generate_series(1, 5) i"),
              Frontend.Signal.TERMINATE)
          .map(Conversation::frame)
          .toList();

  private static final List<String> CONTROL =
      lines(
          """
          BEGIN
          BEGIN
          BEGIN
          BEGIN ISOLATION LEVEL REPEATABLE READ
          START TRANSACTION READ ONLY
          COMMIT
          COMMIT
          END AND NO CHAIN
          COMMIT AND CHAIN
          ROLLBACK
          ROLLBACK
          ABORT
          ROLLBACK AND CHAIN
          SAVEPOINT a
          SAVEPOINT a
          RELEASE a
          ROLLBACK TO a
          ROLLBACK TO a
          SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
          SET TRANSACTION READ WRITE
          SET default_transaction_isolation = 'repeatable read'
          SET CONSTRAINTS ALL IMMEDIATE
          """);

  /** Each # becomes a digit. */
  private static final List<String> WORK =
      lines(
          """
          SELECT * FROM t ORDER BY id
          SELECT count(*), 'é#' FROM t
          SELECT v FROM t WHERE id = #
          SELECT * FROM t WHERE t.id = #
          SELECT v FROM t WHERE id = 1#
          SELECT date '2020-01-0#'
          SELECT
          /* ; /* ; */ */ (VALUES ($q$;'$q$, E'\\\\;', ';''#'))
          INSERT INTO t VALUES (1#, 'new')
          INSERT INTO t VALUES (2#, 'new') RETURNING id
          INSERT INTO t VALUES (5#, 'a'), (6#, 'b'), (7#, 'c') RETURNING id
          INSERT INTO t VALUES (#, 'up') ON CONFLICT (id) DO UPDATE SET v = t.v || 'up'
          WITH gone AS (DELETE FROM t WHERE id = # RETURNING v) SELECT * FROM gone
          UPDATE t SET v = v || # WHERE id = #
          UPDATE t SET v = loud(id) WHERE id = # RETURNING v
          WITH held AS (SELECT id FROM t WHERE id = # FOR UPDATE) SELECT 1 / (id % 2) FROM held
          DELETE FROM t WHERE id = 1#
          SELECT v FROM t WHERE id = # FOR UPDATE
          INSERT INTO late VALUES (#, #)
          CALL add(3#)
          DO $$ BEGIN RAISE NOTICE 'hi'; END $$
          DO $$ BEGIN DEALLOCATE ALL; END $$
          SELECT loud(#)
          SELECT tidy()
          COPY (SELECT * FROM t ORDER BY id) TO STDOUT
          COPY t FROM STDIN
          COPY t FROM STDIN
          LOCK t
          SET LOCAL work_mem = '1#MB'
          SET datestyle = German
          SELECT set_config('work_mem', '2#MB', true)
          RESET ALL
          SHOW work_mem
          LISTEN news
          NOTIFY news
          DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id
          DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id
          FETCH 1 FROM c
          MOVE 1 IN c
          CLOSE c
          CLOSE ALL
          PREPARE q AS SELECT v FROM t WHERE id = #
          PREPARE q AS UPDATE t SET v = 'q' WHERE id = #
          EXECUTE q
          DEALLOCATE q
          DEALLOCATE ALL
          DEALLOCATE s
          DISCARD PLANS
          ANALYZE t
          -- nothing\\n
          """);

  private static final List<String> WITH_A_PARAMETER =
      lines(
          """
          SELECT v FROM t WHERE id = $1
          SELECT * FROM t WHERE id > $1 ORDER BY id
          UPDATE t SET v = v || '+' WHERE id = $1 RETURNING v
          INSERT INTO t VALUES (80 + $1, 'bound')
          """);

  private static final List<String> MISTAKES =
      lines(
          """
          SELEC #
          SELECT date #
          SELECT E'\\xf#'
          SELECT E'\\x4#'
          SELECT nope
          SELECT 1 / 0
          SELECT 1 / (3 - i) FROM generate_series(1, 4) i
          COPY (SELECT 1 / (3 - i) FROM generate_series(1, 4) i) TO STDOUT
          COPY seen FROM STDIN
          SELECT $1
          SELECT 'open
          SELECT (1
          SELECT 1; SELECT 2
          VACUUM t
          DISCARD ALL
          """);

  /** These may make a gap, or a replay that cannot be decided. */
  private static final List<String> UNRULY =
      lines(
          """
          PREPARE s AS SELECT #
          EXECUTE s
          DECLARE p CURSOR FOR SELECT id FROM t ORDER BY id
          FETCH 1 FROM p
          CLOSE p
          CALL batch()
          PREPARE TRANSACTION 'x'
          CREATE TEMP TABLE scratch (id serial, v text)
          CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT # AS v
          SELECT # AS v INTO TEMP scratch
          INSERT INTO scratch (v) VALUES (#) RETURNING *
          ALTER TABLE scratch ADD c# int
          SELECT * FROM scratch
          CREATE RULE r AS ON INSERT TO scratch DO ALSO (NOTIFY news; NOTIFY news)
          CREATE FUNCTION pg_temp.f() RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN 2 END; END
          CREATE INDEX CONCURRENTLY ON scratch (v)
          DISCARD TEMP
          DROP TABLE IF EXISTS scratch
          TRUNCATE late
          REINDEX TABLE t
          CLUSTER
          CHECKPOINT
          COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT binary)
          DECLARE c BINARY SCROLL CURSOR FOR VALUES (1), (2)
          FETCH PRIOR FROM c
          SELECT repeat('x', #0000) FROM generate_series(1, 3)
          SELECT pg_notify('news', '#')
          UNLISTEN *
          SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE
          SET LOCAL transaction_isolation = 'repeatable read'
          SHOW transaction_isolation
          SELECT txid_current_if_assigned() IS NULL
          EXPLAIN (COSTS OFF) SELECT #
          SET client_encoding = LATIN1
          SET standard_conforming_strings = off
          SET ROLE pg_read_all_data
          SET timezone = 'Asia/Tokyo'
          SET default_transaction_read_only = on
          SELECT 'a\\'
          """);

  /** Without the {@link #ENDING}. */
  final List<Frame> messages = new ArrayList<>();

  private final Random random;
  private final boolean unruly;

  /** The statements that this conversation prefers, so that they meet each other. */
  private final List<String> favourites = new ArrayList<>();

  /**
   * @param syncs false if a Query may follow a pipeline with no Sync between
   * @param unruly true if its capture may have a gap
   */
  Conversation(long seed, boolean syncs, boolean unruly) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.unruly = unruly;
    favourites.addAll(Stream.generate(this::anySql).limit(4).toList());
    for (int left = 12; left > 0; left--) {
      if (oneIn(2)) {
        query();
      } else {
        pipeline();
        if (!oneIn(5) || syncs) {
          add(Frontend.Signal.SYNC);
        }
      }
    }
  }

  private void query() {
    List<String> statements =
        Stream.generate(this::sql).limit(oneIn(3) ? 1 : 1 + random.nextInt(4)).toList();
    add(new Frontend.Query(String.join("; ", statements) + (oneIn(4) ? ";" : "")));
    statements.forEach(this::copyFor);
    if (unruly && oneIn(20)) {
      // A fast-path call of int4abs.
      var call = new ByteWriter().int32(1251).int16(0).int16(1).int32(1).int8('7').int16(0);
      add(new Frontend.FunctionCall(call.toArray()));
    }
  }

  private void pipeline() {
    for (int left = random.nextInt(5); left > 0; left--) {
      String statement = pick(List.of("", "", "s"));
      String portal = pick(List.of("", "", "p"));
      switch (random.nextInt(16)) {
        case 0 -> add(new Frontend.Close(false, statement));
        case 1 -> add(new Frontend.Close(true, portal));
        case 2 -> add(new Frontend.Describe(false, statement));
        case 3 -> add(new Frontend.Describe(true, "p"));
        // Never the unnamed portal: what a failed Query leaves of it can bring a server down.
        case 4, 5 -> execute("p", "STDIN");
        case 6 -> run(statement, portal, "STDIN");
        case 7 -> parse(statement);
        case 8 -> {
          bind(statement, "p", parse(statement));
          // On 18 its probes open a block, which a LOCK, a DECLARE or a CALL could tell.
          switch (random.nextInt(4)) {
            case 0, 1 -> add(Frontend.Signal.SYNC);
            case 2 -> run("", "", parse("", pick(WITH_A_PARAMETER)));
            default -> run("", "", parse("", oneIn(2) ? "VACUUM t" : "DISCARD ALL"));
          }
        }
        default -> run(statement, portal, parse(statement));
      }
      if (oneIn(4)) {
        add(Frontend.Signal.FLUSH);
      }
    }
  }

  private String parse(String statement) {
    if (unruly && statement.equals("s")) {
      // It may meet EXECUTE s, which is meant for statements on rows only.
      return parse(statement, oneIn(2) ? pick(WITH_A_PARAMETER) : digits("SELECT # FROM t"));
    }
    return parse(statement, oneIn(6) ? pick(WITH_A_PARAMETER) : sql());
  }

  private String parse(String statement, String sql) {
    add(
        new Frontend.Parse(
            statement, sql, sql.contains("$1") && oneIn(2) ? List.of(23) : List.of()));
    if (oneIn(6)) {
      add(new Frontend.Describe(false, statement));
    }
    return sql;
  }

  private void bind(String statement, String portal, String sql) {
    boolean binary = oneIn(3);
    byte[] value =
        binary ? new byte[] {0, 0, 0, (byte) random.nextInt(9)} : digits("#").getBytes(UTF_8);
    add(
        new Frontend.Bind(
            portal,
            statement,
            binary ? List.of(1) : List.of(),
            sql.contains("$1") == oneIn(30)
                ? List.of()
                : Collections.singletonList(oneIn(9) ? null : oneIn(9) ? new byte[] {'x'} : value),
            oneIn(4) ? List.of(1) : oneIn(30) ? List.of(0, 1) : List.of()));
  }

  private void run(String statement, String portal, String sql) {
    bind(statement, portal, sql);
    if (oneIn(2)) {
      add(new Frontend.Describe(true, portal));
    }
    execute(portal, sql);
    if (oneIn(8) && !sql.endsWith("STDIN")) {
      execute(portal, sql);
    }
  }

  private void execute(String portal, String sql) {
    add(new Frontend.Execute(portal, oneIn(4) ? 1 + random.nextInt(2) : 0));
    if (sql.endsWith("STDIN") && oneIn(2)) {
      // As libpq does, which cannot know that a COPY will begin.
      add(Frontend.Signal.SYNC);
    }
    copyFor(sql);
  }

  /** A server that is not copying ignores the data and its end. */
  private void copyFor(String sql) {
    if (sql.endsWith("STDIN")) {
      for (int left = random.nextInt(3); left > 0; left--) {
        String row = oneIn(8) ? "bad\trow\n" : digits("4#\tcopied\n");
        int cut = random.nextInt(row.length());
        add(new Frontend.CopyData(row.substring(0, cut).getBytes(UTF_8)));
        if (oneIn(8)) {
          add(oneIn(2) ? Frontend.Signal.FLUSH : Frontend.Signal.SYNC);
        }
        add(new Frontend.CopyData(row.substring(cut).getBytes(UTF_8)));
      }
      add(oneIn(4) ? new Frontend.CopyFail("no") : Frontend.Signal.COPY_DONE);
    }
  }

  /** Now and then a body is a byte too long or too short, which is an error like any other. */
  private void add(Frontend message) {
    boolean malformed = unruly && "PBDECQ".indexOf(message.type()) >= 0 && oneIn(100);
    messages.add(resized(message, !malformed ? 0 : oneIn(2) ? 1 : -1));
  }

  private String sql() {
    return digits(oneIn(4) ? pick(favourites) : anySql());
  }

  private String anySql() {
    int kind = random.nextInt(unruly ? 18 : 15);
    return pick(kind < 5 ? CONTROL : kind < 14 ? WORK : kind < 15 ? MISTAKES : UNRULY);
  }

  private String digits(String text) {
    return text.replace("#", Integer.toString(1 + random.nextInt(9)));
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static Frame frame(Frontend message) {
    var out = new ByteWriter();
    message.writeTo(out);
    return new Frame(out.toArray(), 0, out.size());
  }

  static Frame resized(Frontend message, int bytes) {
    Frame frame = frame(message);
    int length = frame.length() + bytes;
    var out = new ByteWriter().raw(Arrays.copyOf(frame.bytes(), length));
    out.setInt32(1, length - 1);
    return new Frame(out.toArray(), 0, length);
  }

  private static List<String> lines(String text) {
    return text.lines().map(sql -> sql.replace("\\n", "\n")).toList();
  }
}
