package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;
import reprise.model.Call;
import reprise.model.Request;
import reprise.model.Request.Check;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.PreparedTexts;

class MigrationIT {
  @Test
  void stopsWhatActsOnTheServerAndMarksWhatMayDiffer() {
    try (var server = PostgresServer.start();
        var database = new Database(ServerUrl.parse(server.url()))) {
      database.execute(
          """
          SET search_path = public;
          CREATE FUNCTION kick() RETURNS bool LANGUAGE sql AS 'SELECT pg_terminate_backend(0)';
          CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM kick(); END';
          CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END';
          CREATE TABLE t (v int); CREATE VIEW kicks AS SELECT kick();
          CREATE TRIGGER fired AFTER INSERT ON t EXECUTE FUNCTION fired();
          """);
      Catalog catalog = Catalog.read(database);
      var migration = new Migration(catalog, catalog);
      var session = new PreparedTexts(List.of("SELECT 1; PREPARE early AS SELECT kick()"));

      assertThat(
              List.of(
                  "TABLE t",
                  "PREPARE late AS TABLE kicks",
                  "PREPARE plain AS TABLE t",
                  "EXECUTE plain"))
          .noneMatch(text -> stops(migration, session, text, Check.UNDECIDABLE));
      assertThat(
              List.of(
                  "SELECT pg_reload_conf()",
                  "SELECT kick()",
                  "INSERT INTO t VALUES (1)",
                  "DO 'BEGIN PERFORM kick(); END'",
                  "EXECUTE early",
                  "EXECUTE late"))
          .allMatch(text -> stops(migration, session, text, Check.UNDECIDABLE));
      assertThat(List.of("SELECT pg_cancel_backend(1)", "SELECT 1"))
          .filteredOn(
              text ->
                  stops(
                      migration,
                      session,
                      "SELECT run($1)",
                      Check.UNDECIDABLE,
                      text.getBytes(UTF_8)))
          .containsExactly("SELECT pg_cancel_backend(1)");
      for (String write :
          List.of(
              "INSERT INTO t VALUES (1)",
              "CREATE FUNCTION wrap() RETURNS bool LANGUAGE sql AS 'SELECT kick()'")) {
        assertThatThrownBy(() -> stops(migration, session, write, Check.EXACT))
            .hasMessageContaining("later requests need its writes");
      }

      assertThat(migrated(migration, session, "TABLE t", Check.UNDECIDABLE).excuses)
          .contains(Difference.VALUES, Difference.NAME_ERROR)
          .doesNotContain(Difference.SYNTAX_ERROR);
      Directions plain = migrated(migration, session, "TABLE t", Check.EXACT);
      assertThat(plain.excuses).isEmpty();
      assertThat(plain.flags).isEmpty();
      String skipping = "SELECT EXISTS (SELECT FROM t WHERE sqrt(v) > 0)";
      assertThat(migrated(migration, session, skipping, Check.EXACT).flags)
          .containsExactly(Directions.Flag.MAY_MEET_BAD_ROW, Directions.Flag.LONE_READ);
    }
  }

  private static boolean stops(
      Migration migration, PreparedTexts session, String text, Check check, byte[]... arguments) {
    return migrated(migration, session, text, check, arguments).action == Directions.Action.SKIP;
  }

  private static Directions migrated(
      Migration migration, PreparedTexts session, String text, Check check, byte[]... arguments) {
    var directions = new Directions(Directions.Action.RUN);
    Statement statement = Statement.plain(text);
    var call = new Call(statement, List.of(arguments), directions.encode());
    var work =
        new Step.Work(Request.Kind.READ, true, true, false, 0, call, Exchange.NOTHING, check);
    migration.apply(
        1,
        work,
        new ReplayShape(statement.text(), statement.inline(), DatabaseName.UNKNOWN, Set.of())
            .meaning(statement, session),
        directions);
    return directions;
  }
}
