package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Running;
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
