package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.FixedConversations.parse;
import static reprise.postgres.FixedConversations.sync;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.host.TestHosts;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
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

  private static final int CONVERSATIONS = Integer.getInteger("conversations", 40);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);

  @TempDir Path folder;
  private Env env;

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
      var heard = new ArrayList<String>();
      String capture = rig.capture(() -> heard.addAll(converse(rig, gateway)));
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
      var client = new FixedConversations(env, rig, gateway);
      client.say(parse("parsed", "SELECT 1"), sync());
      client.say(new Frontend.Query("EXECUTE parsed"));
      assertThat(rig.cluster.run("capture", "stop", gapped).expect(3).out())
          .contains("with Parse or Bind");

      // Only the stop knows that no row changes can stand in for its commits.
      gapped = rig.start();
      rig.cluster.psql(Rig.GATEWAY, "CALL batch()").expect(0);
      assertThat(rig.cluster.run("capture", "stop", gapped).expect(3).out())
          .contains("committed inside");
    }
  }

  /** A portal misses what its own transaction wrote after its Bind, and a replay's would not. */
  @Test
  void aQueryBoundAheadOfItsTransactionsWriteIsNoMismatch() throws Exception {
    try (var rig = new Rig(false);
        var hosts = new TestHosts()) {
      env = hosts.loop(folder);
      rig.reset(SCHEMA);
      String capture =
          rig.capture(
              () -> {
                var client = new FixedConversations(env, rig, rig.cluster.node(Rig.GATEWAY).data());
                for (String level : List.of("READ COMMITTED", "REPEATABLE READ")) {
                  client.say(new Frontend.Query("BEGIN ISOLATION LEVEL " + level));
                  client.say(parse("", "SELECT count(*) FROM t"), WireClient.bind("a", ""), sync());
                  client.say(new Frontend.Query("DELETE FROM t"));
                  client.say(new Frontend.Execute("a", 0), sync());
                  client.say(new Frontend.Query("ROLLBACK"));
                }
                client.leave();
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
    conversations.addAll(unruly ? FixedConversations.UNRULY_CASES : FixedConversations.COPY_CASES);
    conversations.add(FixedConversations.ERROR_AFTER_A_COPY);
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
    WireClient client = FixedConversations.logIn(env, rig, address);
    return String.join("\n", TestHosts.on(env, () -> Talker.talk(env, client, messages, seed)));
  }

  /** Commits that land during a Bind make the gateway bind, or run, a query again. */
  static void amidCommits(Rig rig, Rig.Work work) throws Exception {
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

  private List<String> converse(Rig rig, Address address) throws SQLException {
    return new FixedConversations(env, rig, address).converse();
  }
}
