package reprise.postgres.state.describe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.host.PostgresServer;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** A fingerprint sees a change to any catalog, and none in a dump's copy on any version. */
class FingerprintIT {
  /** Those that get their objects' names from their columns. */
  private static final List<String> PLAIN =
      List.of(
          ("pg_am pg_collation pg_conversion pg_event_trigger pg_extension pg_foreign_data_wrapper"
                  + " pg_foreign_server pg_language pg_opclass pg_opfamily pg_publication"
                  + " pg_statistic_ext pg_transform pg_ts_config pg_ts_dict pg_ts_parser"
                  + " pg_ts_template")
              .split(" ", -1));

  /** Each line changes the definitions. Many leave traces that a dump does not have. */
  private static final String HISTORY =
      """
      CREATE SCHEMA "odd. name"
      CREATE EXTENSION citext VERSION '1.4'; ALTER EXTENSION citext UPDATE
      CREATE EXTENSION btree_gist; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm; CREATE EXTENSION file_fdw
      CREATE TYPE mood AS ENUM ('a', 'c')
      ALTER TYPE mood ADD VALUE 'b' BEFORE 'c'
      ALTER TYPE mood RENAME VALUE 'a' TO 'z'
      CREATE TYPE pair AS (gone int, a int, b text[][]); ALTER TYPE pair DROP ATTRIBUTE gone
      CREATE TYPE span AS RANGE (SUBTYPE = float8)
      CREATE TYPE shell
      CREATE DOMAIN code AS varchar(9) NOT NULL DEFAULT 'x' CHECK (VALUE <> ''); CREATE DOMAIN grid AS int[][]
      ALTER DOMAIN code ADD CONSTRAINT short CHECK (length(VALUE) < 5) NOT VALID
      CREATE COLLATION bytes (LOCALE = 'C')
      CREATE TABLE item (gone int, id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, code code UNIQUE, mood mood, tag citext)
      ALTER TABLE item DROP gone, ADD cells int[][] DEFAULT '{}', ADD twice int GENERATED ALWAYS AS (2 * id) STORED
      ALTER TABLE item ADD label text COLLATE bytes DEFAULT NULL, ALTER tag SET STATISTICS 5, SET (fillfactor = 50)
      CREATE INDEX ON item (lower(label), mood DESC) INCLUDE (n) WHERE id > 0; CREATE INDEX ON item USING gin (label gin_trgm_ops)
      ALTER TABLE item RENAME mood TO feeling
      ALTER TABLE item CLUSTER ON item_pkey, REPLICA IDENTITY USING INDEX item_pkey
      ALTER TABLE item ADD EXCLUDE USING gist (n WITH =) DEFERRABLE
      CREATE STATISTICS both_columns ON id, n FROM item
      CREATE TABLE parent (a int DEFAULT 1 CHECK (a > 0), b text); CREATE TABLE heir (b text NOT NULL, c int) INHERITS (parent)
      ALTER TABLE heir ALTER a DROP DEFAULT
      CREATE TABLE adopted (a int CONSTRAINT parent_a_check CHECK (a > 0), b text); ALTER TABLE adopted INHERIT parent
      CREATE TABLE typed OF pair; CREATE UNLOGGED TABLE "odd. name".scratch (id serial)
      CREATE TABLE split (id int PRIMARY KEY, item int REFERENCES item) PARTITION BY RANGE (id)
      CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (9); CREATE TABLE high (item int, id int PRIMARY KEY)
      ALTER TABLE split ATTACH PARTITION high DEFAULT
      CREATE INDEX ON split (item); CREATE INDEX unfinished ON ONLY split (item, id)
      CREATE TABLE tree (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, up int, twice int GENERATED ALWAYS AS (2 * id) STORED) PARTITION BY HASH (id)
      CREATE TABLE branch PARTITION OF tree FOR VALUES WITH (MODULUS 2, REMAINDER 0) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF branch DEFAULT
      ALTER TABLE tree ADD FOREIGN KEY (up) REFERENCES tree DEFERRABLE; CREATE TABLE twig PARTITION OF tree FOR VALUES WITH (MODULUS 2, REMAINDER 1)
      CREATE TABLE nest (tree int REFERENCES tree, split int REFERENCES split); CREATE TABLE heir_of_keys () INHERITS (item)
      CREATE TABLE keyed (id int NOT NULL) PARTITION BY LIST (id); CREATE TABLE own_key PARTITION OF keyed (PRIMARY KEY (id)) DEFAULT
      CREATE TABLE late_key (id int); CREATE TABLE late_heir () INHERITS (late_key); ALTER TABLE late_key ADD PRIMARY KEY (id)
      CREATE TABLE copied (LIKE item INCLUDING ALL); CREATE TABLE selected AS TABLE item; CREATE COLLATION alias FROM ucs_basic
      ALTER TABLE copied ALTER n TYPE bigint, ALTER code TYPE text, ALTER cells SET STORAGE MAIN, SET UNLOGGED
      ALTER TABLE parent ADD c int, ADD d int DEFAULT 5 CHECK (d > 0); ALTER TABLE ONLY parent DROP b; ALTER TABLE adopted NO INHERIT parent
      CREATE TABLE former PARTITION OF split FOR VALUES FROM (20) TO (30); ALTER TABLE split DETACH PARTITION former
      ALTER SEQUENCE item_n_seq AS bigint; CREATE COLLATION like_c FROM "C"
      CREATE UNIQUE INDEX gone ON late_key (id); ALTER TABLE late_key REPLICA IDENTITY USING INDEX gone; DROP INDEX gone
      CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
      CREATE TRIGGER pass AFTER UPDATE OF item ON split FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION pass('x')
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON item DEFERRABLE FOR EACH ROW EXECUTE FUNCTION pass()
      ALTER TABLE item DISABLE TRIGGER late
      CREATE VIEW items WITH (security_barrier) AS SELECT id, code, 'x' AS x, label, NULL AS nothing FROM item WITH CHECK OPTION
      CREATE MATERIALIZED VIEW counted AS SELECT count(*), max(code) FROM item
      CREATE RULE quiet AS ON DELETE TO items DO INSTEAD NOTHING
      ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON item TO pg_monitor USING (id > 0)
      CREATE FUNCTION add(a int, b int DEFAULT 1) RETURNS int IMMUTABLE STRICT LANGUAGE sql SET work_mem = '1MB' AS 'SELECT a + b'
      CREATE PROCEDURE nothing(INOUT a mood) LANGUAGE sql AS 'SELECT a'
      CREATE AGGREGATE total(int) (SFUNC = add, STYPE = int, INITCOND = 0)
      CREATE OPERATOR @@@@ (FUNCTION = add, LEFTARG = int, RIGHTARG = int, COMMUTATOR = @@@@)
      CREATE FUNCTION alike(int, text) RETURNS bool LANGUAGE sql AS 'SELECT true'
      CREATE OPERATOR === (FUNCTION = alike, LEFTARG = int, RIGHTARG = text, NEGATOR = !==)
      CREATE CAST (mood AS int) WITH INOUT
      CREATE OPERATOR CLASS backwards FOR TYPE int USING btree AS OPERATOR 1 >, FUNCTION 1 btint4cmp(int, int)
      ALTER OPERATOR FAMILY backwards USING btree ADD OPERATOR 3 = (int, bigint)
      CREATE ACCESS METHOD pile TYPE TABLE HANDLER heap_tableam_handler; CREATE TABLE piled (a int) USING pile
      CREATE CONVERSION latin FOR 'LATIN1' TO 'UTF8' FROM iso8859_1_to_utf8
      CREATE FUNCTION handler() RETURNS language_handler LANGUAGE c AS 'plpgsql', 'plpgsql_call_handler'
      CREATE TRUSTED LANGUAGE other HANDLER handler
      CREATE TRANSFORM FOR mood LANGUAGE other (FROM SQL WITH FUNCTION prsd_lextype(internal))
      CREATE TEXT SEARCH DICTIONARY plain (TEMPLATE = simple, ACCEPT = false); CREATE TEXT SEARCH CONFIGURATION own (COPY = english)
      ALTER TEXT SEARCH CONFIGURATION own ALTER MAPPING FOR word WITH plain, simple
      CREATE TEXT SEARCH TEMPLATE bare (LEXIZE = dsimple_lexize)
      CREATE TEXT SEARCH PARSER split (START = prsd_start, GETTOKEN = prsd_nexttoken, END = prsd_end, LEXTYPES = prsd_lextype)
      CREATE SERVER files FOREIGN DATA WRAPPER file_fdw; CREATE FOREIGN TABLE far (a int) SERVER files OPTIONS (filename '/missing')
      CREATE PUBLICATION news
      ALTER PUBLICATION news ADD TABLE parent
      ALTER SEQUENCE item_id_seq INCREMENT 5
      GRANT EXECUTE ON FUNCTION pg_read_binary_file(text) TO pg_monitor
      CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER note ON sql_drop EXECUTE FUNCTION note()
      """;

  /** Each is lost in a dump. */
  private static final String EDITS =
      """
      ALTER TABLE parent ALTER a SET NOT NULL; UPDATE pg_attribute SET attnotnull = false WHERE attrelid = 'heir'::regclass AND attname = 'a';
      CREATE INDEX half ON parent (a); UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'half'::regclass;
      ALTER TABLE high RENAME CONSTRAINT split_item_fkey TO own_name;
      CREATE FUNCTION pg_catalog.site() RETURNS int LANGUAGE sql AS 'SELECT 1'; ALTER FUNCTION pg_catalog.textlike LEAKPROOF;
      ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR uint
      """;

  static Stream<Path> versions() {
    return Stream.of("REPRISE_OLDER_POSTGRES", "REPRISE_NEWER_POSTGRES")
        .map(System::getenv)
        .map(it -> it == null ? PostgresServer.installedBin() : Path.of(it))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("reprise.postgres.MajorVersions#all")
  void everyCatalogHasBeenThoughtOf(Path bin) {
    try (var server = PostgresServer.start(bin);
        var database = new Database(ServerUrl.parse(server.url()))) {
      assertThat(
              database.column(
                  "SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND"
                      + " relkind = 'r'"))
          .filteredOn(it -> !CatalogColumns.EXEMPT.contains(it))
          .filteredOn(it -> !CatalogColumns.PARTS.containsKey(it))
          .filteredOn(it -> !CatalogColumns.NAMED.contains(it))
          .containsExactlyInAnyOrderElementsOf(PLAIN);
      assertThat(Fingerprint.of(database).objects().keySet())
          .allMatch(it -> it.matches(".*(plpgsql|the schema public).*"));
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aDumpsCopyDiffersOnlyInWhatTheDumpLacks(Path bin, @TempDir Path folder) throws Exception {
    try (var production = PostgresServer.start(bin);
        var newest = PostgresServer.start(versions().toList().getLast());
        var database = new Database(ServerUrl.parse(production.url()))) {
      Fingerprint whole = Fingerprint.of(database);
      for (String change : HISTORY.lines().toList()) {
        Fingerprint before = whole;
        database.execute("SET search_path = public; " + change + "; SET search_path = pg_catalog");
        whole = Fingerprint.of(database);
        assertThat(whole).as(change).isNotEqualTo(before);
      }
      for (PostgresServer test : List.of(production, newest)) {
        assertThat(differences(whole, production, test, folder.resolve("whole"))).isEmpty();
      }

      database.execute("SET search_path = public; " + EDITS + "; SET search_path = pg_catalog");
      for (PostgresServer test : List.of(production, newest)) {
        assertThat(differences(Fingerprint.of(database), production, test, folder.resolve("edits")))
            .contains(
                "the table public.heir",
                "the index public.half of public.parent",
                "the constraint own_name of public.high",
                "the routine pg_catalog.site()",
                "the routine pg_catalog.textlike(text, text)",
                "the text search config pg_catalog.simple");
      }
    }
  }

  private static List<String> differences(
      Fingerprint wanted, PostgresServer production, PostgresServer test, Path dump)
      throws Exception {
    String name = dump.getFileName().toString();
    try (var admin = new Database(ServerUrl.parse(test.url()))) {
      admin.execute("CREATE DATABASE " + name);
    }
    run(production, "pg_dump", "--file=" + dump, production.url());
    run(test, "psql", "-Xq", "--set=ON_ERROR_STOP=1", "--file=" + dump, test.url(name));
    try (var copy = new Database(ServerUrl.parse(test.url(name)))) {
      return wanted.differencesIn(copy, "0");
    }
  }

  private static void run(PostgresServer server, String program, String... arguments)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(server.bin().resolve(program).toString()), Stream.of(arguments))
                    .toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
