package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;

/** A random session on {@link TransparencyIT}'s tables, whose replies depend only on its seed. */
final class Conversation {
  private static final String RESET =
      "DELETE FROM late; DELETE FROM t; INSERT INTO t SELECT i, 'v' || i FROM generate_series(1, 5)"
          + " i";
  private static final List<String> CONTROL =
      """
      BEGIN
      BEGIN
      BEGIN ISOLATION LEVEL REPEATABLE READ
      START TRANSACTION READ ONLY
      COMMIT
      COMMIT
      COMMIT AND CHAIN
      ROLLBACK
      ROLLBACK
      ROLLBACK AND CHAIN
      SAVEPOINT a
      RELEASE a
      ROLLBACK TO a
      SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
      """
          .lines()
          .toList();

  /** Each # becomes a digit. */
  private static final List<String> WORK =
      """
      SELECT * FROM t ORDER BY id
      SELECT count(*), 'é#' FROM t
      SELECT v FROM t WHERE id = #
      SELECT * FROM t WHERE t.id = #
      SELECT v FROM t WHERE id = 1#
      SELECT date '2020-01-0#'
      INSERT INTO t VALUES (1#, 'new')
      INSERT INTO t VALUES (2#, 'new') RETURNING id
      UPDATE t SET v = v || # WHERE id = #
      DELETE FROM t WHERE id = 1#
      SELECT v FROM t WHERE id = # FOR UPDATE
      INSERT INTO late VALUES (#, #)
      CALL add(3#)
      DO $$ BEGIN RAISE NOTICE 'hi'; END $$
      SELECT loud(#)
      COPY (SELECT * FROM t ORDER BY id) TO STDOUT
      COPY t FROM STDIN
      LOCK t
      SET LOCAL work_mem = '1#MB'
      SET datestyle = German
      SHOW work_mem
      LISTEN news
      NOTIFY news
      DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id
      FETCH 1 FROM c
      CLOSE ALL
      DEALLOCATE ALL
      DEALLOCATE s
      ANALYZE t
      -- nothing\\n
      """
          .lines()
          .map(sql -> sql.replace("\\n", "\n"))
          .toList();

  private static final List<String> MISTAKES =
      """
      SELEC #
      SELECT date #
      SELECT E'\\xf#'
      SELECT E'\\x4#'
      SELECT nope
      SELECT 1 / 0
      SELECT $1
      VACUUM t
      DISCARD ALL
      """
          .lines()
          .toList();

  final List<Frontend> messages = new ArrayList<>();
  private final Random random;

  /** {@code syncs} is false if a Query may follow a pipeline with no Sync between. */
  Conversation(long seed, boolean syncs) {
    random = new Random(seed);
    for (int left = 12; left > 0; left--) {
      if (random.nextBoolean()) {
        query();
      } else {
        pipeline();
        if (random.nextInt(5) > 0 || syncs) {
          messages.add(Frontend.Signal.SYNC);
        }
      }
    }
    messages.add(Frontend.Signal.SYNC);
    messages.add(new Frontend.Query("ROLLBACK"));
    messages.add(new Frontend.Query("SELECT * FROM t ORDER BY id"));
    messages.add(new Frontend.Query(RESET));
    messages.add(Frontend.Signal.TERMINATE);
  }

  private void query() {
    List<String> statements = Stream.generate(this::sql).limit(1 + random.nextInt(4)).toList();
    messages.add(new Frontend.Query(String.join("; ", statements)));
    statements.forEach(this::copyFor);
  }

  private void pipeline() {
    for (int left = random.nextInt(4); left > 0; left--) {
      String statement = pick(List.of("", "", "s"));
      String portal = pick(List.of("", "", "p"));
      switch (random.nextInt(10)) {
        case 0 -> messages.add(new Frontend.Close(random.nextBoolean(), pick(List.of("", "s"))));
        case 1 -> messages.add(new Frontend.Describe(false, statement));
        case 2 -> {
          // Never the unnamed portal: what a failed Query leaves of it can bring a server down.
          messages.add(new Frontend.Execute("p", 0));
          copyFor("STDIN");
        }
        case 3 -> run(statement, portal, "STDIN");
        default -> {
          String sql = sql();
          messages.add(new Frontend.Parse(statement, sql, List.of()));
          run(statement, portal, sql);
        }
      }
    }
  }

  private void run(String statement, String portal, String sql) {
    messages.add(WireClient.bind(portal, statement));
    if (random.nextBoolean()) {
      messages.add(new Frontend.Describe(true, portal));
    }
    messages.add(new Frontend.Execute(portal, random.nextInt(4) == 0 ? 2 : 0));
    if (random.nextInt(4) == 0) {
      messages.add(Frontend.Signal.FLUSH);
    }
    copyFor(sql);
  }

  /** A server that is not copying ignores these messages. */
  private void copyFor(String sql) {
    if (sql.endsWith("STDIN")) {
      messages.add(new Frontend.CopyData(digits("4#\tcopied\n").getBytes(UTF_8)));
      messages.add(random.nextInt(4) > 0 ? Frontend.Signal.COPY_DONE : new Frontend.CopyFail("no"));
    }
  }

  private String sql() {
    int kind = random.nextInt(12);
    return digits(pick(kind < 4 ? CONTROL : kind < 11 ? WORK : MISTAKES));
  }

  private String digits(String text) {
    return text.replace("#", Integer.toString(1 + random.nextInt(9)));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
