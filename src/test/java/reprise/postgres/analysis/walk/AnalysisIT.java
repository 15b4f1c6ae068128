package reprise.postgres.analysis.walk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.PostgresServer;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Command;
import reprise.sqltext.Template;
import tools.jackson.databind.node.ObjectNode;

/** What the analysis makes of statements, under a real server's catalog. */
final class AnalysisIT {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE TABLE job (id int PRIMARY KEY, weight int, price numeric, doc jsonb, at timestamptz,
        note text, "where" text, code text UNIQUE, xs int[]);
      CREATE TABLE part (id int PRIMARY KEY, job int REFERENCES job, n int, f float8);
      CREATE TABLE event (at timestamp PRIMARY KEY, who text, open tstzrange);
      CREATE TABLE stdin (n int); CREATE TABLE rate (n int); CREATE TABLE other (n int);
      CREATE TABLE ref (id oid); CREATE TABLE named (rel regclass);
      CREATE TYPE region AS ENUM ('north'); CREATE TABLE route (id int, stops region[], start region);
      CREATE FUNCTION why_not() RETURNS text LANGUAGE plpgsql
        AS 'BEGIN PERFORM note::int FROM job; RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END';
      CREATE FUNCTION why_not_one(text) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN RETURN $1::int; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END';
      CREATE FUNCTION warn() RETURNS void LANGUAGE plpgsql
        AS 'BEGIN PERFORM note::int FROM job; EXCEPTION WHEN OTHERS THEN RAISE WARNING ''%'', SQLERRM; END';
      CREATE VIEW bounds AS SELECT id, weight AS xmin FROM job;
      CREATE VIEW queue AS SELECT id FROM job ORDER BY weight;
      CREATE VIEW price AS SELECT id, id * 2 AS tax FROM job;
      CREATE VIEW quote AS SELECT id, id * 2 AS fee, clock_timestamp() AS at, note FROM job;
      CREATE VIEW tax AS SELECT id, price FROM job;
      CREATE FUNCTION n(job) RETURNS int LANGUAGE sql STABLE AS 'SELECT max(n) FROM rate';
      CREATE FUNCTION peek(int, text) RETURNS bool LANGUAGE sql STABLE
        AS 'SELECT count(*) > 0 FROM other';
      CREATE OPERATOR <> (leftarg = int, rightarg = text, function = peek);
      CREATE OPERATOR ~~* (leftarg = int, rightarg = text, function = peek);
      CREATE FUNCTION sorted() RETURNS SETOF int LANGUAGE sql STABLE
        AS 'SELECT id FROM job ORDER BY weight';
      CREATE FUNCTION unsorted() RETURNS SETOF int LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN QUERY SELECT id FROM job; END';
      CREATE FUNCTION many(part) RETURNS SETOF int LANGUAGE sql
        AS 'SELECT generate_series(1, (random() * 9)::int)';
      CREATE FUNCTION heaviest() RETURNS int LANGUAGE sql AS 'SELECT max(weight) FROM job';
      CREATE FUNCTION any_job() RETURNS int LANGUAGE plpgsql
        AS 'DECLARE j int; BEGIN SELECT id INTO j FROM job; RETURN j; END';
      CREATE TABLE shelf (id int PRIMARY KEY); CREATE SEQUENCE next_shelf;
      CREATE TABLE box (shelf int DEFAULT nextval('next_shelf') REFERENCES shelf ON DELETE SET DEFAULT);
      CREATE TABLE secret (id int PRIMARY KEY, owner text); ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON secret USING (EXISTS (SELECT FROM rate WHERE n = length(owner)));
      """;

  private static final List<String> UNLABELLED =
      List.of(
          """
          job.id; (id); -id; id + 1; 1; 'a'; NULL; id IS NULL; id IN (1); id IN (SELECT 1); NOT id > 0
          abs(id); pg_catalog.abs(id); count(*); rank() OVER (); xs[1]; xs[1:2]; (job).note; (job).XS[1]
          note COLLATE "C"; 'a' COLLATE "C"; id::text; (id + 1)::text; CAST(-id AS bigint); 1::int::text
          1::integer; 1::smallint; 1::real; 1::float; 1::float(24); 1::float(25); 1::double precision
          1::dec; 1::decimal(3); 1::boolean; 1::char; 1::character(2); 1::char varying; 1::nchar
          1::national character varying(2); 1::varchar; 1::bit; NULL::bit varying; NULL::int[]
          NULL::time; NULL::time(1) with time zone; NULL::timestamp without time zone; NULL::public.region
          NULL::timestamp with time zone; date '2020-01-01'; interval '1' day
          CASE WHEN true THEN id END; CASE id WHEN 1 THEN 2 ELSE weight END; CASE WHEN true THEN 1 ELSE 2 END
          CASE WHEN true THEN 1 ELSE 2::int END; CASE WHEN true THEN 1 END::text; ARRAY[id]; ARRAY[id]::text
          ARRAY(SELECT 1); (ARRAY[id])[1]; ROW(id)::text; (id, 1)::text; EXISTS (SELECT); (SELECT 1)::text
          (SELECT n FROM rate); (SELECT 1 AS one); (TABLE rate); (VALUES (1)); (SELECT 1 a UNION SELECT 1)
          coalesce(id, 1); nullif(id, 1); greatest(id, 1); at AT TIME ZONE 'utc'; (at, at) OVERLAPS (at, at)
          extract(day FROM at); trim(note); trim(LEADING 'a' FROM note); trim(TRAILING FROM note)
          trim(BOTH FROM note); position('a' IN note); substring(note FROM 1); COLLATION FOR (note)
          overlay(note PLACING 'a' FROM 1); current_date; localtime(1); current_user; user; current_schema
          note IS NORMALIZED; note IS NFC NORMALIZED; note IS NOT NORMALIZED; xmlelement(NAME a)\
          """
              .split("; |\n"));

  private static List<String> serversNames;
  private static List<String> setReturning;
  private static List<String> otherFunctions;
  private static Catalog catalog;
  private static Schema schema;

  @BeforeAll
  static void readCatalog() {
    try (var server = PostgresServer.start();
        var database = new Database(ServerUrl.parse(server.url()))) {
      database.execute(SCHEMA);
      catalog = Catalog.read(database);
      schema = new Schema(catalog);
      serversNames = UNLABELLED.stream().map(it -> serversName(database, it)).toList();
      String functions =
          "SELECT proname FROM pg_proc WHERE oid < 16384 GROUP BY 1 HAVING %s bool_or(proretset)";
      setReturning = database.column(functions.formatted(""));
      otherFunctions = database.column(functions.formatted("proname !~ '^_?pg_' AND NOT"));
    }
  }

  private static String serversName(Database database, String value) {
    database.execute(
        "DROP VIEW IF EXISTS shown; CREATE VIEW shown AS SELECT %s FROM job".formatted(value));
    return database.text("SELECT attname FROM pg_attribute WHERE attrelid = 'shown'::regclass");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT j.n FROM job j                                           | job rate
          SELECT (j).n FROM job j                                         | job rate
          SELECT p.n FROM part p                                          | part
          SELECT 1 FROM job a JOIN job b ON a.where = b.where, rate       | job rate
          SELECT n FROM stdin                                             | stdin
          SELECT 1 != 'a'::text                                           | other
          SELECT 1 ILIKE 'a'::text                                        | other
          SELECT 1 NOT IN ('a'::text)                                     | other
          SELECT 1 OPERATOR(public.<>) ANY (ARRAY['a'::text])             | other
          SELECT price, tax FROM tax, price                               | job price tax
          WITH job AS (SELECT 1) SELECT * FROM job                        |
          WITH job AS (SELECT * FROM job) SELECT * FROM job               | job
          WITH job AS (SELECT 1) SELECT * FROM public.job                 | job
          SELECT rate, 1 AS other FROM (SELECT 1 AS rate) part            |
          SELECT 1 "select", 2 select FROM (SELECT FROM rate), LATERAL (TABLE other) | other rate
          SELECT id FROM secret                                           | rate secret
          SELECT xmlelement(NAME a, (SELECT n FROM rate LIMIT 0))         | rate
          SELECT sum(1) OVER w FROM other WINDOW w AS (ORDER BY (SELECT max(n) FROM rate)) | other rate
          COPY (SELECT * FROM rate) TO STDOUT (FORMAT csv)                | rate
          EXPLAIN (ANALYZE, TIMING off) TABLE rate                        | rate
          EXPLAIN TABLE rate                                              |
          """)
  void tables(String sql, String tables) {
    assertThat(tablesOf(schema, sql)).isEqualTo(Objects.requireNonNullElse(tables, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id FROM job                                              | open
          SELECT * FROM bounds JOIN part USING (id)                       | open
          SELECT weight, count(*) FROM job GROUP BY 1                     | open
          SELECT * FROM unsorted()                                        | open
          SELECT id FROM job UNION ALL SELECT 1                           | open
          SELECT id FROM job WHERE id IN (SELECT id FROM queue)           | open
          UPDATE job SET weight = 1 RETURNING id                          | open
          COPY job TO STDOUT                                              | open
          SELECT id FROM job ORDER BY weight                              | unknown
          (SELECT id FROM job ORDER BY weight) LIMIT ALL                  | unknown
          WITH j AS (TABLE job) (SELECT id FROM j ORDER BY weight)        | unknown
          SELECT * FROM ONLY queue                                        | unknown
          SELECT sorted()                                                 | unknown
          SELECT * FROM ROWS FROM (sorted())                              | unknown
          SELECT * FROM (SELECT 1) one, LATERAL sorted()                  | unknown
          WITH s AS (TABLE queue) SELECT * FROM s WHERE id > (SELECT 0)   | unknown
          (TABLE queue) UNION ALL (TABLE queue)                           | unknown
          SELECT at::date, who FROM event ORDER BY at                     | unknown
          SELECT price FROM job ORDER BY price                            | unknown
          SELECT id, weight FROM job GROUP BY CUBE (id, weight) ORDER BY id | unknown
          SELECT id, weight FROM job WHERE id = 1 GROUP BY CUBE (1, 2) ORDER BY 1 | unknown
          SELECT weight, note, count(*) FROM job GROUP BY ((1, 2), 1) ORDER BY 1 | unknown
          SELECT id, weight FROM job GROUP BY CUBE (id, weight) ORDER BY 1, 2 | fixed
          SELECT id FROM job ORDER BY code                                | unknown
          SELECT p.id FROM job j RIGHT JOIN part p ON p.job = j.id ORDER BY j.id | unknown
          SELECT * FROM job j, LATERAL (SELECT max(n) FROM part WHERE job = j.id) m ORDER BY j.id | fixed
          SELECT at::date, who FROM event ORDER BY event.at               | fixed
          SELECT weight + 1 FROM job ORDER BY weight                      | fixed
          SELECT * FROM part p LEFT JOIN job j ON j.id = p.job ORDER BY p.id | fixed
          SELECT * FROM bounds ORDER BY id                                | fixed
          SELECT * FROM (SELECT job, sum(n) FROM part GROUP BY job) s (a, b) ORDER BY b, a | fixed
          SELECT * FROM unnest(ARRAY[2, 1])                               | fixed
          SELECT unnest(xs) FROM job WHERE id = 1                         | fixed
          SELECT * FROM job WHERE code = 'a'                              | fixed
          INSERT INTO rate VALUES (2), (1) RETURNING n                    | fixed
          """)
  void orderOfRows(String sql, String order) {
    Effects effects = footprint(schema, sql).effects;
    assertThat(
            effects.leavesOrderOpen()
                ? "open"
                : effects.result.totallyOrdered ? "fixed" : "unknown")
        .isEqualTo(order);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT xmin FROM bounds                                         |
          SELECT id, coalesce(xmin, NULL) FROM job WHERE id = 1                           | SERVER_STATE
          SELECT (SELECT xmin FROM job WHERE id = 1) FROM bounds          | SERVER_STATE
          SELECT table_to_xmlschema('job', true, true, '')                | SERVER_STATE
          SELECT j.ctid FROM job j                                        | SERVER_STATE
          SELECT CAST('job'::regclass AS bigint)                          | SERVER_STATE
          INSERT INTO ref VALUES ('job'::regclass)                        | SERVER_STATE
          SELECT (j).ctid FROM job j                                      | SERVER_STATE
          SELECT hashenum(start) FROM route                               | SERVER_STATE
          SELECT id + 1 FROM route WHERE start < 'north'::region          |
          SELECT rel::oid FROM named                                      | SERVER_STATE
          SELECT id::regclass FROM ref                                    | SERVER_STATE
          SELECT 1 FROM ref WHERE id IN ('job'::regclass)                 | SERVER_STATE
          SELECT rel FROM named WHERE rel = 'job'::regclass               |
          SELECT rel FROM named ORDER BY rel                              | SERVER_STATE
          INSERT INTO ref SELECT rel FROM named                           | SERVER_STATE
          COPY route TO STDOUT (FORMAT binary)                            | SERVER_STATE
          COPY route TO STDOUT (FORMAT "binary")                          | SERVER_STATE
          COPY route TO STDOUT                                            |
          COPY job TO STDOUT (FORMAT binary)                              |
          SELECT set_config('lock_timeout', NULL, false)                  | SERVER_STATE
          SELECT set_config('lock_timeout', '1s', false)                  |
          SELECT set_config('app.user', NULL, false)                      |
          SELECT current_setting(concat('data_', 'directory'))            | SERVER_STATE
          SELECT current_setting(note) FROM job                           | SERVER_STATE
          SELECT current_setting(concat('app.', note)) FROM job           |
          SELECT why_not()                                                | ARBITRARY
          SELECT why_not_one(note), warn() FROM job                       |
          SELECT 'job'::regclass::text                                    |
          SELECT price FROM job ORDER BY price LIMIT 1                    | any rows
          SELECT array_agg(price ORDER BY price) FROM job                 | ARBITRARY
          SELECT array_agg(price ORDER BY id) FROM job                    |
          SELECT sum(DISTINCT price) FROM job                             | ARBITRARY
          SELECT count(DISTINCT price), sum(price) FROM job               |
          SELECT mode() WITHIN GROUP (ORDER BY price) FROM job            | ARBITRARY
          SELECT percentile_disc(0) WITHIN GROUP (ORDER BY weight) FROM job |
          SELECT DISTINCT doc FROM job                                    | ARBITRARY
          SELECT DISTINCT doc -> 'a' FROM job                             | ARBITRARY
          SELECT DISTINCT doc ->> 'a' FROM job                            |
          SELECT DISTINCT j.* FROM job j JOIN part p ON p.job = j.id      |
          SELECT max(weight) FROM (SELECT price AS weight FROM job) s     | ARBITRARY
          SELECT price FROM job UNION SELECT 1                            | ARBITRARY
          `SELECT string_agg(weight::text || note, ',' ORDER BY weight) FROM job` | ARBITRARY
          SELECT string_agg(weight::text, ',' ORDER BY weight) FROM job   |
          SELECT json_agg(s) FROM (SELECT * FROM job ORDER BY id) s       |
          SELECT json_agg(s) FROM (SELECT * FROM job ORDER BY weight) s   | ARBITRARY
          SELECT row_number() OVER w FROM job WINDOW w AS (ORDER BY id)   |
          SELECT row_number() OVER (w ORDER BY weight) FROM job WINDOW w AS () | ARBITRARY
          SELECT row_number() OVER (), count(*) OVER () FROM (TABLE job ORDER BY id) s |
          SELECT row_number() OVER (), rank() OVER (ORDER BY id DESC) FROM (TABLE job ORDER BY id) s |
          SELECT row_number() OVER (), rank() OVER (ORDER BY weight) FROM (TABLE job ORDER BY id) s | ARBITRARY
          SELECT row_number() OVER (ORDER BY id), rank() OVER (ORDER BY weight) FROM job |
          SELECT row_number() OVER (ORDER BY weight) FROM job GROUP BY weight |
          SELECT row_number() OVER (ORDER BY id) FROM job GROUP BY CUBE (id, weight) | ARBITRARY
          SELECT row_number() OVER (ORDER BY weight) FROM job GROUP BY ROLLUP (weight) | ARBITRARY
          SELECT array_agg(weight) OVER (ORDER BY id) FROM job GROUP BY CUBE (id, weight) | ARBITRARY
          SELECT rank() OVER (ORDER BY weight), sum(count(*)) OVER () FROM job GROUP BY CUBE (weight) |
          SELECT price FROM job GROUP BY CUBE (id, price)                 | ARBITRARY
          SELECT avg(f * 2) FROM part                                     | ARBITRARY
          SELECT sum(n) FROM part WHERE f > 0                             |
          SELECT any_job()                                                | ARBITRARY
          UPDATE job SET weight = n FROM part WHERE part.job = job.id     | ARBITRARY
          UPDATE part SET n = weight FROM job WHERE part.job = job.id     |
          INSERT INTO event VALUES ('now()')                              | VOLATILE
          INSERT INTO event (at, open) VALUES ('2020-01-01', '[now,)')    | VOLATILE
          SELECT ' now'::timestamp, 1                                     | VOLATILE
          SELECT '{now}'::date[]                                          | VOLATILE
          SELECT id FROM job WHERE at > 'today 10:00 America/Lima'        | VOLATILE
          UPDATE job SET note = 'buy now' WHERE id = 1                    |
          DELETE FROM shelf WHERE id = 1                                  | GENERATED
          SELECT U&"n" FROM rate                                          | UNREADABLE
          """)
  void doubts(String sql, String doubts) {
    Footprint footprint = footprint(schema, sql);
    String found = footprint.doubts.stream().map(Doubt::name).collect(Collectors.joining(" "));
    assertThat((found + (footprint.takesAnyRows() ? " any rows" : "")).strip())
        .isEqualTo(Objects.requireNonNullElse(doubts, ""));
  }

  /** The column {@code job.note} is tainted. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, random(), weight FROM job                            | [1]
          SELECT * FROM job WHERE id = 1                                  | [5]
          SELECT any_job(), (SELECT any_job()), heaviest()                | [0, 1]
          SELECT j, j.id, (SELECT max(note) FROM job) FROM job j          | [0, 2]
          SELECT weight, max(note) FROM job GROUP BY weight               | [1]
          SELECT id, random() FROM job WHERE random() < 1                 | []
          SELECT id, random() r FROM job ORDER BY r, id LIMIT 1           | []
          SELECT count(*), note FROM job GROUP BY 2                       | []
          SELECT count(*), version() FROM job GROUP BY note               | []
          SELECT DISTINCT weight, note FROM job                           | []
          SELECT id, generate_series(1, length(note)) FROM job            | []
          SELECT * FROM job JOIN part USING (id)                          | []
          WITH r AS (SELECT random()) SELECT version(), *, 1 FROM r       | [0, 1]
          WITH r AS (SELECT random() x) SELECT 1, (SELECT x FROM r)       | [1]
          WITH r AS (SELECT random() x) SELECT 1 FROM job, r WHERE x > 0  | []
          SELECT * FROM quote                                             | [2, 3]
          SELECT b, c FROM quote q (a, b, c)                              | [1]
          SELECT q, id FROM quote q                                       | [0]
          SELECT id, fee FROM quote                                       | [32767]
          SELECT id FROM quote WHERE note = ''                            | []
          SELECT id FROM quote a JOIN quote b USING (id, at)              | []
          SELECT a FROM (quote JOIN rate ON true) j (a, b, c)             | []
          SELECT s.* FROM quote, LATERAL (SELECT at, 1) s                 | []
          SELECT * FROM (SELECT fee, at FROM quote) s                     | [1]
          SELECT * FROM (SELECT fee FROM quote ORDER BY at, id LIMIT 1) s | []
          SELECT * FROM (SELECT DISTINCT fee, at FROM quote) s            | []
          SELECT 1, "case" FROM (SELECT CASE WHEN random() > 0 THEN 1 END) s | [1]
          SELECT id, rank() OVER (ORDER BY note, id), row_number() OVER () FROM (TABLE job ORDER BY id) s | [1, 2]
          SELECT rank() OVER (ORDER BY random()), row_number() OVER () FROM generate_series(1, 9) | [0, 1]
          SELECT rank() OVER (ORDER BY note), row_number() OVER (ORDER BY id) FROM job | [0]
          SELECT count(*), random() k FROM job GROUP BY ((k, weight), weight) | []
          SELECT 1, pg_snapshot_xip(pg_current_snapshot())                | []
          SELECT id, p.many FROM part p                                   | []
          SELECT id, (p).many FROM part p                                 | []
          SELECT 1, x FROM (SELECT (SELECT * FROM (SELECT random() x) r)) s, generate_series(1, 2) | [1]
          SELECT 1, 2, random() UNION ALL SELECT 1, random(), 3           | [1, 2]
          SELECT 1, random() UNION SELECT 1, 2                            | []
          WITH RECURSIVE r (a, b) AS (SELECT 0.0, random() UNION ALL SELECT b, a FROM r) SELECT a FROM r | []
          SELECT job, count(*), sum(f) FROM part GROUP BY 1 ORDER BY 3    | [2]
          SELECT job, sum(f) FROM part GROUP BY 1 ORDER BY 2, 1 LIMIT 1   | []
          SELECT job, sum(f) FROM part GROUP BY 1 HAVING sum(f) > 0       | []
          SELECT id FROM job ORDER BY random()                            | [32767]
          PREPARE p AS SELECT $1, random(); EXECUTE p (random())          | []
          SELECT id, version() FROM job WHERE at < 'now'                  | []
          """)
  void columnsInDoubt(String sql, String columns) {
    long note = schema.table("job").mask(List.of("note"));
    Predicate<Cells> isTainted =
        cells -> cells.rows().table().equals("job") && (cells.columns() & note) != 0;
    assertThat(
            footprint(schema, sql)
                .doubtedColumns(all -> all.stream().anyMatch(isTainted), Set.of()))
        .hasToString(columns);
  }

  @Test
  void anAggregateMaySortTheRowsOfAnotherFromVersion16On() {
    String sql = "SELECT count(DISTINCT weight), array_agg(id) FROM (TABLE job ORDER BY id) s";
    assertThat(onVersion(15).effects(sql).doubts).isEmpty();
    assertThat(onVersion(16).effects(sql).doubts).containsExactly(Doubt.ARBITRARY);
    assertThat(onVersion(16).effects(sql.replace("DISTINCT", "")).doubts).isEmpty();
    assertThat(onVersion(16).effects(sql.replace("(id)", "(id ORDER BY id)")).doubts).isEmpty();
  }

  @Test
  void knowsTheServersFunctionsThatReturnRows() {
    assertThat(setReturning).isNotEmpty().allMatch(Builtins::returnsRows);
    assertThat(otherFunctions).isNotEmpty().noneMatch(Builtins::returnsRows);
  }

  @Test
  void namesColumnsAsTheServerDoes() {
    assertThat(serversNames).hasSameSizeAs(UNLABELLED);
    for (int i = 0; i < UNLABELLED.size(); i++) {
      String sql = "SELECT %s FROM job".formatted(UNLABELLED.get(i));
      ResultFacts rows =
          new Analysis(schema)
              .run(
                  schema.parser.statements(sql).steps().getFirst().command(),
                  new Scope(Scope.Context.CLIENT),
                  Command.Locking.NONE);
      assertThat(rows.columns().keySet()).as(sql).containsExactly(serversNames.get(i));
    }
  }

  @Test
  void aVolatileRoutineSeesTheRowsThatItsStatementHasWritten() {
    assertThat(schema.effects("UPDATE job SET weight = heaviest() + 1").writing.orderMatters)
        .isTrue();
    assertThat(
            schema.effects("UPDATE job SET xs = ARRAY[(SELECT heaviest())]").writing.orderMatters)
        .isFalse();
    assertThat(schema.effects("UPDATE part SET n = heaviest()").writing.orderMatters).isFalse();
  }

  @Test
  void whatTheGrammarRejectsTouchesEverything() {
    assertThat(schema.effects("UPDATE job SET weight = 1 WITH NEW SYNTAX").isOpaque()).isTrue();
    assertThat(schema.effects("DO $$BEGIN IF true THEN $$").isOpaque()).isTrue();
    assertThat(schema.effects("CREATE GRAPH g").doubts).contains(Doubt.SCHEMA_CHANGE);
  }

  @Test
  void followsWhatTheCaptureDefinedAndDropped() {
    List<String> definitions =
        List.of(
            "CREATE VIEW brief AS SELECT * FROM rate",
            "CREATE TABLE team (id int PRIMARY KEY)",
            "CREATE TABLE member (team int REFERENCES team ON DELETE SET NULL)",
            "CREATE TEMP TABLE scratch (id serial, at date DEFAULT now())",
            "CREATE FUNCTION log() RETURNS trigger LANGUAGE 'plpgsql'"
                + " AS $$BEGIN INSERT INTO other VALUES (1); RETURN NULL; END$$",
            "DO $$BEGIN CREATE TRIGGER log AFTER DELETE ON stdin EXECUTE FUNCTION log(); END$$");
    Schema during = Schema.during(catalog, catalog, definitions.stream());
    assertThat(tablesOf(during, "TABLE brief")).isEqualTo("brief rate");
    assertThat(tablesOf(during, "DELETE FROM team")).isEqualTo("member team");
    assertThat(tablesOf(during, "DELETE FROM stdin")).isEqualTo("other stdin");
    assertThat(during.effects("INSERT INTO scratch DEFAULT VALUES").generation.values).hasSize(1);
    for (String definition : definitions) {
      assertThat(during.effects(definition).doubts).as(definition).isEmpty();
    }
    assertThat(schema.effects(definitions.getFirst()).doubts).containsExactly(Doubt.SCHEMA_CHANGE);
  }

  @Test
  void readsStatementsOfAnyLengthAndDepth() {
    int n = 20_000;
    Stream.of(
            "SELECT id FROM job WHERE " + "(".repeat(n) + "id = 0" + " OR id = 1)".repeat(n),
            "SELECT id FROM job WHERE id = 0" + " OR note LIKE 'a'".repeat(n),
            "SELECT " + "abs(1 + ".repeat(n) + "id" + ")".repeat(n) + " FROM job",
            "TABLE job" + " UNION ALL TABLE job".repeat(n / 10),
            "SELECT * FROM " + "(SELECT * FROM ".repeat(n / 100) + "job" + ") s".repeat(n / 100),
            IntStream.range(0, n)
                .mapToObj(i -> "(" + i + ")")
                .collect(
                    Collectors.joining(",", "INSERT INTO job VALUES ", " ON CONFLICT DO NOTHING")))
        .forEach(sql -> assertThat(tablesOf(schema, sql)).isEqualTo("job"));
  }

  private static Schema onVersion(int version) {
    ObjectNode json = Json.MAPPER.valueToTree(catalog);
    return new Schema(Json.MAPPER.treeToValue(json.put("major_version", version), Catalog.class));
  }

  private static String tablesOf(Schema schema, String sql) {
    Effects effects = schema.effects(Template.of(sql).statement().text());
    return effects.isOpaque()
        ? "everything"
        : effects.accesses.stream()
            .map(access -> access.table().name())
            .distinct()
            .sorted()
            .collect(Collectors.joining(" "));
  }

  private static Footprint footprint(Schema schema, String sql) {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    Template template = Template.of(sql);
    call.statement = template.statement();
    call.arguments = template.arguments();
    var writer = new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of());
    return new Footprint(schema, schema.effects(call.statement.text()), call, writer);
  }
}
