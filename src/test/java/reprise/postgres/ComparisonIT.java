package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.FixedConversations.parse;
import static reprise.postgres.FixedConversations.sync;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.runtime.Env;
import tools.jackson.databind.JsonNode;

/** Differences that no row shows, on an upgrade. */
class ComparisonIT {
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void whatASilentListenerGotMustBeSentAgain() throws Exception {
    String wake =
        """
        CREATE OR REPLACE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN PERFORM pg_notify('jobs', %s); RETURN NEW; END $$;
        """;
    rig.reset(
        "CREATE TABLE jobs (id serial PRIMARY KEY);"
            + wake.formatted("NEW.id::text")
            + "CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake()");
    String capture;
    try (Connection worker = rig.cluster.connect(Rig.OTHER_GATEWAY);
        Connection client = rig.connect()) {
      Rig.execute(worker, "LISTEN jobs");
      capture =
          rig.capture(
              () -> {
                Rig.run(client, "INSERT INTO jobs VALUES (DEFAULT), (DEFAULT)");
                Rig.run(client, "NOTIFY jobs, 'all'");
                // Those of a capture's last second may be from after its end.
                Running.sleep(Duration.ofMillis(1500));
              });
    }
    rig.expectConsistent(rig.replayAfter(capture, wake.formatted("'' || NEW.id")));
    JsonNode result = rig.replayAfter(capture, wake.formatted("'#' || NEW.id")).expect(4).json();
    assertThat(result.get("reason").asString())
        .contains("2 of the 3 notifications", "channel jobs were not sent");
  }

  @Test
  void whatTheServerDescribesMustStay(@TempDir Path folder) throws Exception {
    rig.reset(
        """
        CREATE TABLE shown (name varchar(10), code varchar(20), price numeric(6, 2));
        INSERT INTO shown VALUES ('a', 'b', 1);
        CREATE TABLE sought (id int); CREATE TABLE typed (id int); CREATE TABLE unread (note text)
        """);
    String capture;
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      capture =
          rig.capture(
              () -> {
                var client = new FixedConversations(env, rig, rig.cluster.node(Rig.GATEWAY).data());
                prepare(client, "unrun", "SELECT note FROM unread");
                prepare(client, "run", "SELECT count(*) FROM sought WHERE id = $1");
                client.say(WireClient.bind("", "run", 1), new Frontend.Execute("", 0), sync());
                // The plan, and no declaration, gives this column its length.
                prepare(
                    client, "folded", "SELECT CASE WHEN true THEN name ELSE code END FROM shown");
                client.say(new Frontend.Query("SELECT name FROM shown"));
                client.say(new Frontend.Query("SELECT price FROM shown"));
                client.say(new Frontend.Query("BEGIN; CREATE TEMP TABLE gone (id int)"));
                prepare(client, "temporary", "SELECT id FROM gone");
                prepare(client, "typed", "DELETE FROM typed WHERE id = $1");
                client.say(new Frontend.Query("ROLLBACK"));
                client.leave();
              });
    }
    rig.expectConsistent(capture);

    String unrun = "ALTER TABLE unread DROP note; ALTER TABLE typed ALTER id TYPE bigint";
    assertThat(rig.replayAfter(capture, unrun).expect(4).json().get("reason").asString())
        .contains(
            "`SELECT note FROM unread` and did not run it, and that now fails with 42703",
            "id = $1` and did not run it, and its parameter $1 has the type with OID 20");

    Ran run =
        rig.replayAfter(
                capture,
                "ALTER TABLE sought ALTER id TYPE bigint;"
                    + "ALTER TABLE shown ALTER name TYPE varchar, ALTER price TYPE numeric(8, 2)")
            .expect(1);
    assertThat(run.json().get("mismatches").asLong()).isEqualTo(3);
    assertThat(rig.mismatches(run))
        .contains(
            "its parameter $1 has the type with OID 20",
            "its column name has another length",
            "its column price has another length");
  }

  @Test
  void anUnrunStatementThatLosesItsSchemaIsNamed(@TempDir Path folder) throws Exception {
    rig.reset("CREATE TABLE unread (note text); GRANT USAGE ON SCHEMA public TO PUBLIC");
    String capture;
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      capture =
          rig.capture(
              () -> {
                var client = new FixedConversations(env, rig, rig.cluster.node(Rig.GATEWAY).data());
                client.say(new Frontend.Query("SET ROLE pg_monitor"));
                prepare(client, "unrun", "SELECT note FROM unread");
                client.leave();
              });
    }
    Ran run = rig.replayAfter(capture, "REVOKE USAGE ON SCHEMA public FROM PUBLIC").expect(4);
    assertThat(run.json().get("reason").asString())
        .contains("`SELECT note FROM unread` and did not run it, and that now fails with 42P01");
  }

  private static void prepare(FixedConversations client, String name, String sql) {
    client.say(parse(name, sql), new Frontend.Describe(false, name), sync());
  }

  @Test
  void aCatalogQueryThatFailsIsAMismatchUnderAnyAllowance() throws Exception {
    rig.reset("CREATE VIEW stats AS SELECT numbackends AS sessions FROM pg_stat_database");
    String capture =
        rig.capture(
            () -> rig.cluster.psql(Rig.GATEWAY, "SELECT sessions FROM stats, pg_am").expect(0));
    rig.withOwnPrograms("restore", capture).expect(0);
    rig.cluster.psql(Rig.TEST_GATEWAY, "ALTER VIEW stats RENAME sessions TO backends").expect(0);
    var replay = rig.replay(capture, "--no-restore", "--allow-undecidable", "100").expect(1);
    assertThat(rig.mismatches(replay)).contains("42703");
  }
}
