package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.runtime.Address;
import tools.jackson.databind.JsonNode;

/** What a capture keeps of a session's prepared statements, settings and temporary objects. */
class SessionStateIT {
  /** {@code ask} could reach another server, and never does. */
  private static final String ASK =
      """
      CREATE EXTENSION dblink;
      CREATE TABLE answers (v text);
      CREATE FUNCTION ask(secret text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        RETURN CASE WHEN secret = '' THEN dblink_exec('password=' || secret, '') ELSE 'ok' END; END $$
      """;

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
  void theArgumentsOfAStatementThatReachesOutsideAreNotRecorded() throws Exception {
    rig.reset(ASK);
    try (Connection client = rig.connect()) {
      Rig.execute(client, "PREPARE early AS SELECT ask($1)");
      String capture =
          rig.capture(
              () -> {
                Rig.execute(client, "EXECUTE early('hunter2')");
                Rig.execute(client, "EXPLAIN ANALYZE EXECUTE early('hunter2')");
                Rig.execute(client, "DEALLOCATE early");
                assertThatThrownBy(() -> Rig.execute(client, "EXECUTE early('hunter2')"));
                Rig.execute(client, "PREPARE early AS SELECT $1::text");
                Rig.execute(client, "EXECUTE early('kept')");
                rig.cluster
                    .psql(Rig.GATEWAY, "PREPARE late AS SELECT ask($1); EXECUTE late('hunter2')")
                    .expect(0);
                rig.cluster.psql(Rig.GATEWAY, "SELECT; ALTER ROLE me PASSWORD 'hunter2");
              });
      assertThat(requestsOf(capture))
          .contains("EXECUTE early('')", "EXECUTE late(", "EXECUTE early('kept')")
          .doesNotContain("hunter2");
    }
  }

  @Test
  void anEarlierStatementThatReachesOutsideLosesItsStringsAndStillTaintsItsTable()
      throws Exception {
    rig.reset(ASK);
    try (Connection client = rig.connect()) {
      Rig.execute(
          client,
          """
          PREPARE far AS INSERT INTO answers SELECT ask('hunter2') || ask(text 'hunter2') /* hunter2 */
            || ask(CASE WHEN '1'::int = 1 THEN $$hunter2$$ ELSE E'hunter2' END) || ask(N'hunter2')
          WHERE extract('year' FROM timestamp(0) '2020-01-02' + interval '1' day) > 0
            AND timestamp with time zone '2020-01-02' AT TIME ZONE 'UTC' < 'infinity'
            AND 'a' LIKE 'a' ESCAPE '!'
          """);
      String capture =
          rig.capture(
              () -> {
                Rig.execute(client, "EXECUTE far");
                Rig.execute(client, "TABLE answers");
              });
      assertThat(requestsOf(capture)).contains("PREPARE far").doesNotContain("hunter2");
    }
  }

  @Test
  void aStatementThatWasDeallocatedBeforeTheStartStaysSo(@TempDir Path folder) throws Exception {
    try (var hosts = new TestHosts()) {
      Address gateway = rig.cluster.node(Rig.GATEWAY).data();
      var client = new FixedConversations(hosts.loop(folder), rig, gateway);
      client.say(new Frontend.Query("PREPARE a AS SELECT 1; PREPARE b AS SELECT 2"));
      client.say(new Frontend.Query("DEALLOCATE a; PREPARE a AS SELECT 3"));
      rig.expectConsistent(
          rig.capture(() -> client.say(new Frontend.Query("EXECUTE a; EXECUTE b"))));
    }
  }

  @Test
  void aSettingThatAParameterNamedIsCopied() throws Exception {
    try (Connection client = rig.connect()) {
      Rig.run(client, "SELECT set_config(?, ?, false)", "app.tenant", "7");
      rig.expectConsistent(
          rig.capture(() -> Rig.run(client, "SELECT current_setting('app.tenant', true)")));
    }
  }

  @Test
  void aTemporaryTypeFromBeforeTheStartIsNoMismatch() throws Exception {
    try (Connection client = rig.connect()) {
      Rig.execute(client, "CREATE DOMAIN pg_temp.small AS int");
      JsonNode result = rig.replay(rig.capture(() -> Rig.run(client, "SELECT 1::small"))).json();
      assertThat(result.get("mismatches").asLong()).isZero();
      assertThat(result.get("undecidable").asLong()).isOne();
    }
  }

  /** Replays with no mismatch, and returns all that the capture holds of its requests. */
  private static String requestsOf(String capture) {
    JsonNode result = rig.replay(capture).expect(4).json();
    assertThat(result.get("reason").asString()).containsAnyOf("undecidable", "public.answers");
    assertThat(result.get("mismatches").asLong()).isZero();
    String run = result.get("run").asString();
    int count = (int) rig.cluster.run("capture", "export", capture).out().lines().count();
    return IntStream.rangeClosed(1, count)
        .parallel()
        .mapToObj(id -> rig.cluster.run("explain", run, "" + id, "--json").expect(0).out())
        .collect(Collectors.joining());
  }
}
