package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;
import reprise.harness.Ran;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import tools.jackson.databind.JsonNode;

/** What applications commonly do: no regression on an unchanged server, and none missed. */
class ScriptsIT {
  @AutoClose private static final Rig rig = new Rig(false);

  @Test
  void parametersOfTheDatabasesOwnTypes() throws Exception {
    rig.reset("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (one mood, many mood[])");
    var sad = new PGobject();
    sad.setType("mood");
    sad.setValue("sad");
    try (Connection client = rig.connect()) {
      Rig.Work insert =
          () ->
              Rig.run(
                  client,
                  "INSERT INTO t VALUES (?, ?)",
                  sad,
                  client.createArrayOf("mood", new String[] {"sad"}));
      // The first time, the driver looks the types up in the catalog.
      insert.run();
      rig.expectConsistent(rig.capture(insert));
    }
  }

  @Test
  void commitsAreAsynchronousOnlyIfAsked() throws Exception {
    rig.reset("CREATE TABLE t (v int)");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "INSERT INTO t VALUES (1)");
                Rig.execute(client, "RESET ALL");
                Rig.execute(client, "INSERT INTO t VALUES (2)");
              }
            });
    String refusesSyncs =
        """
        CREATE FUNCTION no_sync() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN ASSERT current_setting(''synchronous_commit'') = ''off''; RETURN NEW; END';
        CREATE TRIGGER no_sync BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION no_sync()
        """;
    JsonNode run = rig.expectConsistent(rig.replayAfter(capture, refusesSyncs, "--async-commit"));
    JsonNode report = rig.cluster.json("report", run.get("run").asString());
    assertThat(report.get("async_commit").asBoolean()).isTrue();
    JsonNode plain = rig.replayAfter(capture, refusesSyncs).expect(1).json();
    assertThat(plain.get("mismatches").asLong()).isEqualTo(2);
  }

  @Test
  void aRowLimitOnOneRowHidesNoChange() throws Exception {
    rig.reset(
        """
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0);
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION charge(k int) RETURNS int LANGUAGE plpgsql AS
          'DECLARE b int; BEGIN UPDATE t SET n = n + fee() WHERE id = k RETURNING n INTO b; RETURN b; END'
        """);
    String capture =
        captureFirstRows("SELECT charge(1)", "SELECT n FROM t WHERE id = 1 FOR UPDATE");
    rig.expectConsistent(capture);
    String change = "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    JsonNode result = rig.replayAfter(capture, change).expect(1).json();
    assertThat(result.get("mismatches").asLong()).isEqualTo(2);
  }

  @Test
  void aRowLimitOfTheClientsActsAsALimit() throws Exception {
    rig.reset(
        """
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2), (1);
        CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n'
        """);
    String capture =
        captureFirstRows(
            "SELECT f(id) FROM t WHERE id = 1",
            "SELECT f(id) FROM t ORDER BY id",
            "SELECT f(id) FROM t",
            "SELECT id FROM t");
    String change = "CREATE OR REPLACE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT 0'";
    JsonNode result = rig.replayAfter(capture, "CLUSTER t USING t_pkey;" + change).expect(1).json();
    assertThat(result.get("mismatches").asLong()).isEqualTo(3);
    assertThat(result.get("undecidable").asLong()).isEqualTo(1);
  }

  @Test
  void binaryCopyAndTiedParametersOnRowsThatLieInAnotherOrder() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2), (1)");
    String capture =
        rig.capture(
            () -> {
              rig.cluster.psql(Rig.GATEWAY, "COPY t TO STDOUT BINARY").expect(0);
              try (Connection client = rig.connect()) {
                Rig.run(client, "SELECT id FROM t WHERE id > ? ORDER BY id * ?", -1, 0);
              }
            });
    rig.expectConsistent(rig.replayAfter(capture, "CLUSTER t USING t_pkey"));
  }

  @Test
  void aReplayReachesNoOtherServerAndHasNoPasswordForOne() throws Exception {
    try (Connection admin = rig.production.connect()) {
      Rig.execute(admin, "CREATE DATABASE remote");
    }
    try (Connection remote = rig.production.connect("remote")) {
      Rig.execute(remote, "CREATE TABLE ledger (v int); INSERT INTO ledger VALUES (1)");
    }
    rig.reset(
        """
        CREATE EXTENSION postgres_fdw; CREATE EXTENSION dblink;
        CREATE SERVER s FOREIGN DATA WRAPPER postgres_fdw
          OPTIONS (host '127.0.0.1', port '%d', dbname 'remote');
        CREATE USER MAPPING FOR postgres SERVER s OPTIONS (user 'postgres', password '%s');
        CREATE FOREIGN TABLE ledger (v int) SERVER s;
        CREATE MATERIALIZED VIEW cached AS TABLE ledger;
        CREATE MATERIALIZED VIEW local AS SELECT 'filled'
        """
            .formatted(rig.production.port(), rig.production.password()));
    String capture =
        rig.capture(
            () ->
                rig.cluster
                    .psql(
                        Rig.GATEWAY,
                        "TABLE ledger; SELECT * FROM dblink('s', 'TABLE ledger') AS (v int)")
                    .expect(0));
    JsonNode result = rig.replay(capture).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).as("two queries").isEqualTo(2);
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "TABLE ledger").err()).contains("no handler");
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "TABLE local").out()).contains("filled");
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT dblink_exec('s', '')").err())
        .contains("reaches no other server");
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "TABLE pg_user_mappings").out())
        .contains("password=xxx")
        .doesNotContain(rig.production.password());
  }

  @Test
  void whatActsOutsideTheDatabaseIsNeitherReplayedNorRecordedWithItsValues() throws Exception {
    rig.reset(
        """
        CREATE EXTENSION dblink;
        CREATE FUNCTION calls() RETURNS language_handler LANGUAGE c AS 'plpgsql', 'plpgsql_call_handler';
        CREATE FUNCTION blocks(internal) RETURNS void LANGUAGE c AS 'plpgsql', 'plpgsql_inline_handler';
        CREATE LANGUAGE untrusted HANDLER calls INLINE blocks;
        CREATE FUNCTION kick() RETURNS bigint LANGUAGE sql AS $$ SELECT count(pg_terminate_backend(pid))
          FROM pg_stat_activity WHERE application_name = 'bystander' $$;
        CREATE FUNCTION wild() RETURNS bigint LANGUAGE untrusted AS 'BEGIN RETURN kick(); END';
        CREATE FUNCTION fine() RETURNS bool LANGUAGE untrusted AS 'BEGIN RETURN public.kick() >= 0; END';
        CREATE TABLE checked (v int CHECK (fine())); INSERT INTO checked VALUES (1);
        CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END';
        CREATE FUNCTION ask(server text) RETURNS int LANGUAGE sql
          AS $$ SELECT * FROM dblink(server, 'SELECT 1') AS (v int) $$;
        """);
    String secret = rig.production.password();
    String server = "host=127.0.0.1 port=%d password=%s".formatted(rig.production.port(), secret);
    String kick =
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ="
            + " 'bystander'";
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.run(client, kick);
                Rig.run(client, "SELECT kick()");
                Rig.run(client, "SELECT wild()");
                Rig.run(client, "SELECT run(?)", kick);
                Rig.run(client, "DO LANGUAGE untrusted 'BEGIN PERFORM 1 FROM wild(); END'");
                Rig.run(client, "SELECT ask(?)", server + " user=postgres");
                Rig.run(client, "DO $$ BEGIN PERFORM ask('" + server + " user=postgres'); END $$");
              }
              rig.cluster
                  .psql(Rig.GATEWAY, "SELECT dblink_connect('" + server + " user=postgres')")
                  .expect(0);
            });
    try (Connection bystander = rig.test.connect()) {
      Rig.execute(bystander, "SET application_name = bystander");
      JsonNode result = rig.replay(capture).expect(4).json();
      assertThat(result.get("mismatches").asLong()).isZero();
      assertThat(Rig.run(bystander, "SELECT 1")).containsExactly(1);
      String explained =
          IntStream.rangeClosed(1, 18)
              .parallel()
              .mapToObj(
                  id -> rig.cluster.run("explain", result.get("run").asString(), "" + id).out())
              .collect(Collectors.joining());
      assertThat(explained)
          .contains("ask($1)", "PERFORM ask(", "dblink_connect(")
          .doesNotContain(secret);
    }
  }

  @Test
  void aReplayLeavesWhatTheServersDatabasesShareAsItIs() throws Exception {
    for (var server : List.of(rig.production, rig.test)) {
      try (Connection admin = server.connect()) {
        Rig.execute(admin, "CREATE ROLE giver; CREATE ROLE taker; CREATE ROLE leaver");
        Rig.execute(admin, "CREATE DATABASE beside OWNER giver");
        Rig.execute(admin, "GRANT CREATE ON DATABASE beside TO leaver");
      }
    }
    rig.reset("CREATE TABLE t (v int); ALTER TABLE t OWNER TO leaver");
    String commands =
        """
        GRANT SET ON PARAMETER log_statement TO taker;
        COMMENT ON ROLE taker IS 'noted';
        COMMENT ON DATABASE beside IS 'noted';
        DO 'BEGIN COMMENT ON TABLESPACE pg_default IS ''noted''; END';
        DO 'BEGIN GRANT giver TO taker; END';
        DO 'BEGIN ALTER DATABASE beside SET work_mem = 999; END';
        CREATE SCHEMA granting GRANT CREATE ON TABLESPACE pg_default TO taker;
        UPDATE pg_catalog.pg_database SET datconnlimit = 7 WHERE datname = 'beside';
        REASSIGN OWNED BY giver TO taker;
        DROP OWNED BY leaver;
        """;
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                for (String command : commands.lines().toList()) {
                  Rig.execute(client, command);
                }
              }
            });
    String shared =
        """
        SELECT concat_ws(' ', datdba::regrole, datacl, datconnlimit,
          (SELECT array_agg(paracl::text) FROM pg_parameter_acl),
          (SELECT array_agg(spcacl::text) FROM pg_tablespace),
          (SELECT count(*) FROM pg_shdescription WHERE description = 'noted'),
          (SELECT count(*) FROM pg_db_role_setting WHERE setdatabase = d.oid),
          pg_has_role('taker', 'giver', 'member'))
        FROM pg_database d WHERE datname = 'beside'
        """;
    try (Connection admin = rig.test.connect()) {
      var before = Rig.run(admin, shared);
      Ran replay = rig.replay(capture);
      assertThat(Rig.run(admin, shared)).isEqualTo(before);
      assertThat(replay.expect(4).json().get("mismatches").asLong()).isZero();
    }
  }

  @Test
  void passwordsInStatementsPreparedBeforeTheStartAreNotRecorded() throws Exception {
    rig.reset("CREATE EXTENSION dblink");
    String secret = rig.production.password();
    String server = "host=127.0.0.1 port=%d user=postgres".formatted(rig.production.port());
    String capture;
    try (Connection client = rig.connect()) {
      Rig.execute(client, "PREPARE near AS SELECT 'password=kept'");
      Rig.execute(
          client,
          "PREPARE far AS SELECT * FROM dblink('%s password=%s', 'SELECT 1') AS (v int)"
              .formatted(server, secret));
      capture =
          rig.capture(
              () -> {
                Rig.run(client, "EXECUTE near");
                Rig.run(client, "EXECUTE far");
              });
    }
    JsonNode result = rig.replay(capture).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).isOne();
    assertThat(rig.cluster.run("explain", result.get("run").asString(), "1", "--json").out())
        .contains("PREPARE far", "password=kept")
        .doesNotContain(secret);
  }

  @Test
  void anUnknownExtensionIsCutOffUntilTheUserDefinesItAgain() throws Exception {
    Path library = Files.createTempFile("unknown", ".so");
    try {
      Path known = rig.production.bin().resolveSibling("lib/uuid-ossp.so");
      Files.write(library, Files.readAllBytes(known));
      Files.setPosixFilePermissions(library, PosixFilePermissions.fromString("r--r--r--"));
      rig.reset(
          "CREATE FUNCTION notify() RETURNS uuid LANGUAGE c AS '%s', 'uuid_nil'"
              .formatted(library));
      String capture =
          rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "SELECT notify()").expect(0));
      assertThat(rig.replay(capture).expect(4).json().get("undecidable").asLong()).isPositive();
      assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT notify()").err()).contains("cut off");

      rig.cluster.run("restore", capture).expect(0);
      Ran kept = rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT definition FROM reprise.cut_off");
      rig.cluster.psql(Rig.TEST_GATEWAY, kept.out()).expect(0);
      rig.expectConsistent(rig.replay(capture, "--no-restore"));
    } finally {
      Files.delete(library);
    }
  }

  @Test
  void thePasswordsInCodeThatReachesOutsideAreNotInTheBase() throws Exception {
    rig.reset(
        """
        CREATE EXTENSION dblink;
        CREATE FUNCTION one() RETURNS text LANGUAGE sql AS $$ SELECT dblink_exec('password=hunter2 port=1', '') $$;
        CREATE FUNCTION two() RETURNS text RETURN dblink_exec('postgresql://me:hunter2@/none', '');
        CREATE VIEW three AS SELECT dblink_exec('port=1 password=''hunter2'' ', '');
        CREATE VIEW four AS SELECT dblink_exec(json_build_object('password', 1, 'a', '{"password": "hunter2"}')::text, '');
        CREATE FOREIGN DATA WRAPPER far OPTIONS (password 'hunter2');
        CREATE SERVER far FOREIGN DATA WRAPPER far OPTIONS (conn_string 'user=me password=hunter2');
        CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS ("odbc_PWD" 'hunter2');
        CREATE FOREIGN TABLE far () SERVER far OPTIONS (token 'hunter2');
        CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM dblink_exec(TG_ARGV[0], ''); END $$;
        CREATE TABLE hooked ();
        CREATE TRIGGER hook AFTER INSERT ON hooked EXECUTE FUNCTION hook('port=1 password=hunter2');
        CREATE FUNCTION local() RETURNS text LANGUAGE sql AS $$ SELECT 'password=kept' $$;
        """);
    String capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "SELECT local()").expect(0));
    rig.expectConsistent(capture);
    String code =
        "SELECT pg_get_viewdef('three'), pg_get_functiondef('one'::regproc),"
            + " pg_get_functiondef('two'::regproc)";
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, code).out())
        .contains("password=xxxxxxx port", "me:xxxxxxx@", "password=''xxxxxxx''");
    String dump = rig.test.bin().resolve("pg_dump").toString();
    String restored = rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT current_catalog").out().strip();
    assertThat(
            rig.cluster
                .startProgram(List.of(dump, "-s", rig.test.url(restored)))
                .await()
                .expect(0)
                .out())
        .contains("odbc_PWD", "CREATE TRIGGER hook", "user=me")
        .doesNotContain("hunter2");
    try (var production = new Database(ServerUrl.parse(rig.production.url()))) {
      assertThat(Catalog.read(production).toString()).contains("kept").doesNotContain("hunter2");
    }
  }

  @Test
  void aPasswordThatDynamicSqlGetsAsAnArgumentIsNotInTheCapture() throws Exception {
    rig.reset(
        "CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END'");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.run(client, "SELECT run(?)", "CREATE ROLE passing PASSWORD 'hunter2'");
              }
              rig.cluster
                  .psql(Rig.GATEWAY, "SELECT run('ALTER ROLE passing PASSWORD ''hunter2''')")
                  .expect(0);
            });
    String run = rig.replay(capture).expect(4).json().get("run").asString();
    var explained = new StringBuilder();
    for (JsonNode line : rig.cluster.run("capture", "export", capture).expect(0).jsonLines()) {
      if (line.has("ts")) {
        explained.append(rig.cluster.run("explain", run, line.get("ts").asString()).out());
      }
    }
    assertThat(explained).containsPattern("(?s)run\\(.*run\\(").doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCARD ALL", "NOTIFY jobs"})
  void aWritePastTheGatewaysIsAGapBeside(String command) throws Exception {
    rig.reset("CREATE TABLE t (v int)");
    String capture = rig.start();
    try (Connection client = rig.connect();
        Connection direct = rig.production.connect()) {
      Rig.run(client, command);
      Rig.run(direct, "INSERT INTO t VALUES (1)");
      Rig.run(client, "TABLE t");
    }
    assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out())
        .contains("without passing a gateway");
  }

  /** Records the queries from a client that fetches only one row of each. */
  private String captureFirstRows(String... queries) throws Exception {
    return rig.capture(
        () -> {
          try (Connection client = rig.connect();
              var statement = client.createStatement()) {
            statement.setMaxRows(1);
            for (String query : queries) {
              statement.execute(query);
            }
          }
        });
  }
}
