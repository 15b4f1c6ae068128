package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;

/** Databases that a plain pg_restore fails on, or that it would leak from. */
class RestoreIT {
  /** PL/pgSQL under a name that Reprise does not know. Each call shows in the server's log. */
  private static final String UNTRUSTED =
      """
      CREATE FUNCTION handler() RETURNS language_handler LANGUAGE c AS 'plpgsql', 'plpgsql_call_handler';
      CREATE LANGUAGE untrusted HANDLER handler;
      CREATE FUNCTION geocode(t text) RETURNS text LANGUAGE untrusted IMMUTABLE
        AS $$ BEGIN RAISE LOG 'geocoded %', t; RETURN upper(t); END $$;
      CREATE FUNCTION wrapped(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.geocode(t)';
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
  void codeWithBareNamesRunsInChecksIndexesKeysAndViews() throws Exception {
    rig.reset(
        """
        CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(t))';
        CREATE FUNCTION key(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT tidy(t)';
        CREATE TABLE tag (label text CHECK (key(label) <> ''), k text GENERATED ALWAYS AS (key(label)) STORED);
        CREATE UNIQUE INDEX ON tag (key(label));
        CREATE TABLE parted (v text) PARTITION BY LIST (key(v)); CREATE TABLE part PARTITION OF parted DEFAULT;
        INSERT INTO tag VALUES (' A'); INSERT INTO parted VALUES ('b');
        CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM tag); END';
        CREATE MATERIALIZED VIEW totals AS SELECT total();
        """);
    rig.expectConsistent(capture("TABLE tag", "TABLE parted", "TABLE totals"));
    assertThat(onTest("SELECT count(proconfig) FROM pg_proc WHERE proname IN ('key', 'total')"))
        .isEqualTo("0");
  }

  /** The large table's size is overstated, so that it is split without being slow to copy. */
  @Test
  void aBaseThatIsCopiedInPiecesIsWhole() throws Exception {
    rig.reset(
        """
        CREATE TABLE large (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, v text UNIQUE,
          twice int GENERATED ALWAYS AS (id * 2) STORED) WITH (fillfactor = 10, autovacuum_enabled = off);
        ALTER TABLE large DROP gone;
        INSERT INTO large (v) SELECT E'\\t\\\\.\\né' || i || repeat('x', 300) FROM generate_series(1, 5000) i;
        UPDATE pg_class SET relpages = 33000 WHERE oid = 'large'::regclass;
        CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd');
        CREATE TABLE hashed (m mood, n int, token uuid DEFAULT gen_random_uuid()) PARTITION BY HASH (m);
        DO $$ BEGIN FOR i IN 0..119 LOOP
          EXECUTE format('CREATE TABLE h%s (n int, token uuid, m mood); ALTER TABLE hashed ATTACH PARTITION h%1$s'
            ' FOR VALUES WITH (MODULUS 120, REMAINDER %1$s)', i);
        END LOOP; END $$;
        CREATE INDEX ON hashed (n); INSERT INTO hashed SELECT unnest(enum_range(NULL::mood)), 1;
        CREATE TRIGGER same AFTER DELETE ON hashed FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        ALTER TABLE h7 DISABLE TRIGGER same;
        CREATE TABLE bare (); INSERT INTO bare DEFAULT VALUES;
        CREATE SEQUENCE untouched START 7; SELECT lo_from_bytea(4242, 'kept');
        """);
    String capture =
        capture(
            "SELECT count(*), sum(twice), max(v) FROM large",
            "INSERT INTO large (v) VALUES ('new')",
            "INSERT INTO hashed (m, n) VALUES ('a', 2)",
            "SELECT * FROM hashed ORDER BY m, n",
            "SELECT count(*) FROM bare");
    rig.withOwnPrograms("restore", capture).expect(0);
    assertThat(onTest("SELECT encode(lo_get(4242), 'escape')")).isEqualTo("kept");
    assertThat(onTest("SELECT last_value, is_called FROM untouched")).isEqualTo("7|f");
    assertThat(onTest("SELECT last_value FROM large_id_seq")).isEqualTo("5000");
    assertThat(onTest("SELECT count(*) FROM pg_index WHERE indexrelid > 16384 AND NOT indisvalid"))
        .isEqualTo("0");
    assertThat(onTest("SELECT count(DISTINCT xmin::text) FROM large")).isEqualTo("3");
    rig.expectConsistent(rig.replay(capture, "--no-restore"));
    execute(rig.production, "SELECT lo_unlink(4242)");
  }

  @Test
  void rowsThatTheirConstraintsWouldNowRefuseAreRestoredAndNotPrinted() throws Exception {
    rig.reset(
        """
        CREATE DOMAIN fresh AS timestamptz CHECK (VALUE >= now());
        CREATE TABLE token (v text, made timestamptz CONSTRAINT new CHECK (made >= now()), again fresh);
        CREATE TABLE heir (made timestamptz CONSTRAINT new CHECK (made >= now())) INHERITS (token);
        INSERT INTO heir VALUES ('Secret', now(), now());
        CREATE TABLE parent (v text PRIMARY KEY); CREATE TABLE orphan (v text REFERENCES parent);
        SET session_replication_role = replica; INSERT INTO orphan VALUES ('Secret');
        """);
    Ran replay =
        rig.replay(
            capture(
                "SELECT count(*) FROM token",
                "INSERT INTO heir VALUES ('old', now() - interval '1 day')",
                "INSERT INTO orphan VALUES ('none')"));
    rig.expectConsistent(replay);
    assertThat(replay.toString()).contains("applies to new rows only").doesNotContain("Secret");
  }

  @Test
  void aRestoreThatFailsOnARowDoesNotPrintIt() throws Exception {
    rig.reset(
        """
        CREATE FUNCTION picky(t text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS
          $$ BEGIN IF current_database() <> 'postgres' THEN RAISE 'bad %', t; END IF; RETURN t; END $$;
        CREATE TABLE t (v text); CREATE INDEX by_v ON t (picky(v)); INSERT INTO t VALUES ('Secret');
        """);
    assertThat(rig.withOwnPrograms("restore", capture("SELECT 1")).expect(4).toString())
        .contains("INDEX public by_v", "test server's log")
        .doesNotContain("Secret");
  }

  @Test
  void aSchemaWhoseNameTheTestServerReservesIsRefusedWithTheCause() throws Exception {
    assumeFalse(Rig.newerBin().equals(Rig.olderBin()));
    rig.reset("CREATE SCHEMA \"system_user\"");
    try {
      assertThat(rig.cluster.run("capture", "start", rig.newName()).expect(3).err())
          .contains("reserves the name system_user", "that server's pg_restore");
    } finally {
      rig.reset("DROP SCHEMA \"system_user\"");
    }
  }

  @Test
  void publicationsForeignPartitionsAndNewKeywordsComeBack() throws Exception {
    rig.reset(
        """
        CREATE TABLE "system_user" (id serial PRIMARY KEY, "json_table" text); INSERT INTO "system_user" DEFAULT VALUES;
        CREATE TABLE published (id int PRIMARY KEY, region text); INSERT INTO published VALUES (1, 'eu');
        CREATE PUBLICATION eu FOR TABLE published WHERE (region = 'eu');
        CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
        CREATE TABLE event (year int) PARTITION BY LIST (year);
        CREATE TABLE recent PARTITION OF event DEFAULT; INSERT INTO recent VALUES (2);
        CREATE FOREIGN TABLE archived PARTITION OF event FOR VALUES IN (1) SERVER files OPTIONS (filename '/missing');
        CREATE FOREIGN DATA WRAPPER far; CREATE SERVER far FOREIGN DATA WRAPPER far;
        CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS (password 'Slash\\Secret');
        """);
    try {
      String capture =
          capture(
              "INSERT INTO \"system_user\" DEFAULT VALUES", "UPDATE published SET region = 'us'");
      rig.expectConsistent(capture);
      assertThat(onTest("SELECT umoptions FROM pg_user_mappings"))
          .contains("password=xxx")
          .doesNotContain("Secret");
      assertThat(rig.replayAfter(capture, "DELETE FROM recent").expect(3).toString())
          .contains("not the capture's base, in public.event");
    } finally {
      execute(rig.production, "DROP PUBLICATION eu; DROP FOREIGN DATA WRAPPER far CASCADE");
    }
  }

  @Test
  void immutableCodeThatMayReachOutsideRunsOnlyIfTrusted() throws Exception {
    rig.reset(
        UNTRUSTED
            + """
            CREATE TABLE place (v text CHECK (geocode(v) <> '')); INSERT INTO place VALUES ('stored');
            CREATE UNIQUE INDEX ON place (wrapped(v)); CREATE STATISTICS s ON (geocode(v)) FROM place;
            CREATE MATERIALIZED VIEW coded AS SELECT geocode(v) FROM place;
            """);
    String capture = capture("SELECT geocode('asked')");
    Ran replay = rig.replay(capture).expect(4);
    assertThat(replay.json().get("mismatches").asLong()).isZero();
    assertThat(replay.err()).contains("place_wrapped_idx is left out");
    assertThat(testServersLog()).doesNotContain("geocoded");

    rig.expectConsistent(rig.replay(capture, "--trust", "untrusted"));
    assertThat(testServersLog()).contains("geocoded stored", "geocoded asked");
  }

  @Test
  void aColumnThatNeedsSuchCodeIsNamedAtTheStart() throws Exception {
    rig.reset(
        UNTRUSTED + "CREATE TABLE t (v text, coded text GENERATED ALWAYS AS (wrapped(v)) STORED)");
    assertThat(rig.withOwnPrograms("capture", "start", "generated").expect(0).err())
        .contains("public.t.coded", "--trust", "geocode");
    rig.cluster.run("capture", "stop", "generated").expect(0);
    assertThat(rig.withOwnPrograms("restore", "generated").expect(3).err()).contains("--trust");
    rig.withOwnPrograms("restore", "generated", "--trust", "geocode").expect(0);
  }

  @Test
  void aSchemaThatTheTestServerCannotTakeIsRefusedAtTheStart() throws Exception {
    Path library = Files.createTempFile("vanishing", ".so");
    Files.write(
        library, Files.readAllBytes(rig.production.bin().resolveSibling("lib/uuid-ossp.so")));
    Files.setPosixFilePermissions(library, PosixFilePermissions.fromString("r--r--r--"));
    rig.reset(
        "CREATE FUNCTION nil() RETURNS uuid LANGUAGE c AS '%s', 'uuid_nil'".formatted(library));
    Files.delete(library);
    assertThat(rig.withOwnPrograms("capture", "start", "lacking").expect(3).err())
        .contains("could not restore it", "FUNCTION public nil()");
    assertThat(onTest("SELECT count(*) FROM pg_database WHERE datname ~ 'rehearsal'"))
        .isEqualTo("0");
  }

  @Test
  void soIsTextThatNoServerWouldLoad() throws Exception {
    rig.reset(
        """
        CREATE FUNCTION raw(bytea) RETURNS text LANGUAGE internal STRICT AS 'byteasend';
        CREATE TABLE broken AS SELECT ARRAY[raw('Secret\\377')] AS v
        """);
    assertThat(rig.withOwnPrograms("capture", "start", "invalid").expect(3).err())
        .contains("public.broken", "not valid in the database's encoding")
        .doesNotContain("Secret");
  }

  @Test
  void newerProgramsAndTheServersTimeoutsDoNoHarm() throws Exception {
    try (var own = new Rig(false)) {
      own.reset("CREATE TABLE t AS SELECT 1 AS v");
      for (PostgresServer server : List.of(own.production, own.test)) {
        execute(server, "ALTER ROLE ALL SET idle_session_timeout = '200ms'");
      }
      withNewerPrograms(own, "capture", "start", "c").expect(0);
      own.cluster.psql(Rig.GATEWAY, "TABLE t").expect(0);
      own.cluster.run("capture", "stop", "c").expect(0);
      own.expectConsistent(withNewerPrograms(own, "replay", "c", "--json"));
    }
  }

  private static Ran withNewerPrograms(Rig own, String... arguments) {
    var command =
        new ArrayList<>(List.of("env", "PATH=" + Rig.newerBin() + ":" + System.getenv("PATH")));
    command.addAll(Running.reprise(arguments));
    return own.cluster.startProgram(command).await();
  }

  /** Some of the statements may fail. */
  private static String capture(String... statements) throws Exception {
    return rig.capture(() -> List.of(statements).forEach(it -> rig.cluster.psql(Rig.GATEWAY, it)));
  }

  private static String testServersLog() throws IOException {
    return Files.readString(rig.test.dataFolder().resolveSibling("server.log"));
  }

  private static String onTest(String sql) {
    return rig.cluster.psql(Rig.TEST_GATEWAY, sql).expect(0).out().strip();
  }

  private static void execute(PostgresServer server, String sql) throws SQLException {
    try (Connection direct = server.connect()) {
      Rig.execute(direct, sql);
    }
  }
}
