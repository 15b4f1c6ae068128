package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.PostgresServer;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Exchange;
import reprise.sqltext.Template;

/** What statements touch, under a real server's catalog. */
class FootprintIT {
  private static Schema schema;

  @BeforeAll
  static void readCatalog() {
    try (var server = PostgresServer.start();
        var database = new Database(ServerUrl.parse(server.url()))) {
      database.execute(
          "SET search_path = public;"
              + Shop.SCHEMA
              + Database.script(FootprintIT.class, "narrow-schema.sql")
              + """
              CREATE TABLE t (id int PRIMARY KEY, v int, f float8);
              CREATE TABLE priced (id numeric PRIMARY KEY);
              CREATE TABLE amounts (n numeric);
              CREATE TABLE index (v int);
              CREATE VIEW simple AS SELECT * FROM t;
              CREATE FUNCTION dynamic(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END';
              CREATE FUNCTION size(name text, OUT n int) LANGUAGE plpgsql
                AS $$ BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO n; END $$;
              CREATE FUNCTION take(n int) RETURNS int LANGUAGE sql
                AS 'UPDATE t SET v = v - n WHERE id = 1 RETURNING v';
              CREATE TABLE part (sku text PRIMARY KEY, n int);
              CREATE TABLE retyped (id int PRIMARY KEY);
              CREATE TABLE tuned (id int PRIMARY KEY, a int, b int);
              CREATE TABLE scan (id int PRIMARY KEY, code text);
              CREATE TABLE heap (n int);
              CREATE TABLE event (id int PRIMARY KEY);
              CREATE TABLE late_event (PRIMARY KEY (id)) INHERITS (event);
              CREATE TABLE trip (shop int REFERENCES shop, done boolean) PARTITION BY LIST (done);
              CREATE TABLE leg (id int PRIMARY KEY) PARTITION BY RANGE (id);
              CREATE TABLE bill (id int PRIMARY KEY, cents int, refused int, note text);
              CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM amounts; RETURN NEW; END';
              CREATE TRIGGER empty AFTER INSERT ON leg FOR EACH ROW EXECUTE FUNCTION empty();
              CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN OLD.refused := 1; RETURN OLD; END';
              CREATE TABLE slip (LIKE bill INCLUDING ALL);
              CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN sign.new.note := 1; RETURN NEW; END';
              CREATE TRIGGER sign BEFORE UPDATE ON slip FOR EACH ROW EXECUTE FUNCTION public.sign();
              CREATE TRIGGER refuse BEFORE UPDATE ON bill FOR EACH ROW EXECUTE FUNCTION refuse();
              CREATE FUNCTION shadowed(id int) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM t WHERE id = 1; END';
              CREATE FUNCTION qualified(id int) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM t WHERE t.id = 1; END';
              CREATE FUNCTION total() RETURNS bigint STABLE RETURN (SELECT sum(v) FROM t);
              """);
      Catalog catalog = Catalog.read(database);
      schema =
          Schema.during(
              catalog,
              catalog,
              Stream.of(
                  "UPDATE shop SET takings = 1",
                  "UPDATE item SET stock = 1",
                  "SELECT name FROM shop",
                  "UPDATE bill SET cents = 1",
                  "SELECT id FROM bill",
                  "UPDATE slip SET cents = 1",
                  "SELECT id FROM slip",
                  "ALTER TABLE retyped ALTER id TYPE numeric",
                  "ALTER TABLE ONLY public.tuned ALTER a SET NOT NULL, ADD CHECK (a > 0)",
                  "CREATE INDEX ON tuned (b)",
                  "CREATE TABLE IF NOT EXISTS tuned (id int PRIMARY KEY, a int UNIQUE, b int)",
                  "CREATE UNIQUE INDEX once ON public.scan (lower(code))",
                  "DO $$ BEGIN EXECUTE 'ALTER TABLE heap ADD PRIMARY KEY (n)'; END $$"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT v FROM t WHERE id = 5 AND v > 0                | t/5 |
          SELECT x.v FROM public.t AS x WHERE x.id = '-5'::int  | t/-5 |
          SELECT v FROM t WHERE id IN (1, 2)                    | t/1 t/2 |
          SELECT v FROM t WHERE id BETWEEN 1 AND 3 AND v = 2    | t/1..3 |
          SELECT v FROM t WHERE id = 5 OR v = 1                 | t |
          SELECT v FROM t WHERE id = 5 + v                      | t |
          SELECT v FROM t WHERE id = 4.6::int                   | t |
          SELECT v FROM t WHERE NOT id = 5                      | t |
          SELECT v FROM t WHERE id NOT BETWEEN 1 AND 3          | t |
          SELECT 1 FROM priced WHERE id = 1.0                   | priced |
          SELECT 1 FROM customers, t WHERE t.id = 1             | customers t/1 |
          SELECT * FROM recent                                  | customers orders recent |
          SELECT total()                                        | t |
          SELECT * FROM audit_1                                 | audit |
          SELECT v FROM t WHERE id = 5 FOR UPDATE               | t/5 | t/5
          UPDATE t SET v = 1 WHERE id = 5                       | t/5 | t/5
          UPDATE t SET id = 6 WHERE id = 5                      | t | t
          INSERT INTO t (v, id) VALUES (0, 1), (0, 2)           | t/1 t/2 | t/1 t/2
          WITH gone AS (DELETE FROM t RETURNING id) SELECT 1    | t | t
          DELETE FROM simple WHERE id = 1                       | simple t t/1 | simple t
          UPDATE products SET stock = 1                         | products | audit products
          DELETE FROM orders WHERE id = 1                       | lines orders orders/1 products | lines orders/1
          DO $$ BEGIN EXECUTE format('DELETE FROM %2$I WHERE v %% 2 = %1$L', x, 't'); END $$ | t | t
          DO $$ BEGIN EXECUTE format('DELETE FROM t WHERE %s', x); END $$ | * | *
          DO $$ BEGIN EXECUTE format('SET ROLE %I', x); PERFORM FROM t; END $$ | t |
          DELETE FROM ONLY (t) WHERE id = 5                     | t/5 | t/5
          UPDATE t * SET v = 1 WHERE id = 5                     | t/5 | t/5
          TRUNCATE index                                        | * index | * index
          SELECT n FROM part WHERE sku = N'a'                   | part |
          SELECT n FROM part WHERE sku = U&'a'                  | part |
          SELECT n FROM part WHERE sku = X'61'::text            | part |
          SELECT (SELECT 1 FROM (t x CROSS JOIN amounts) j WHERE x.id = 1) FROM priced x | amounts priced t |
          SELECT 1 FROM (t x CROSS JOIN amounts) j WHERE j.id = 1 | amounts t/1 |
          SELECT (SELECT 1 FROM tuned x, amounts JOIN t ON t.id = x.id WHERE x.id = 1) FROM priced x | amounts priced t tuned/1 |
          SELECT (SELECT 1 FROM public.t WHERE other.t.id = 1) FROM other.t WHERE id = 2 | t t/2 |
          SELECT v FROM public.t WHERE public.t.id = 1          | t/1 |
          SELECT shadowed(1)                                    | t |
          SELECT qualified(1)                                   | t/1 |
          DO 'DECLARE id int; BEGIN PERFORM FROM t WHERE id = 1; END' | t |
          DO '<<t>> DECLARE id int; BEGIN PERFORM FROM t WHERE t.id = 1; END' | t |
          DO 'BEGIN FOR id IN 1..2 LOOP PERFORM FROM t WHERE id = 1; END LOOP; END' | t |
          DO 'DECLARE v int; BEGIN PERFORM FROM t WHERE id = 1; END' | t/1 |
          SELECT FROM retyped WHERE id = 1                      | retyped |
          SELECT FROM tuned WHERE id = 1                        | tuned/1 |
          INSERT INTO t OVERRIDING USER VALUE VALUES (1)        | t | t
          UPDATE leg SET id = 2 WHERE id = 1                    | amounts leg | amounts leg
          SELECT size('t')                                      | * |
          SELECT dynamic('x')                                   | * | *
          """)
  void readsAndLocks(String sql, String reads, String locks) {
    Footprint footprint = footprint(sql);
    assertThat(names(footprint.reads)).isEqualTo(reads);
    assertThat(names(footprint.releases)).isEqualTo(locks == null ? "" : locks);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT now(), CURRENT_DATE, sum(v) FROM t       |
          SELECT * FROM t ORDER BY v, id LIMIT 3          |
          SELECT * FROM t ORDER BY v LIMIT 3              | any rows
          SELECT v FROM t ORDER BY v LIMIT 3              |
          SELECT v AS id, f FROM t ORDER BY id LIMIT 3    | any rows
          SELECT 1 AS one FROM t WHERE v = 1 LIMIT 1      |
          SELECT v, count(*) n FROM t GROUP BY 1 ORDER BY n, v LIMIT 3 |
          SELECT * FROM (SELECT * FROM t LIMIT 5) q WHERE v > 0 LIMIT 9 | ARBITRARY any rows
          SELECT * FROM (SELECT * FROM t ORDER BY id) q ORDER BY v LIMIT 1 | any rows
          SELECT v FROM t WHERE id = 1 UNION ALL SELECT v FROM t WHERE id = 2 LIMIT 1 | any rows
          SELECT * FROM t a LEFT JOIN t b ON b.id = a.v ORDER BY a.id LIMIT 3 |
          SELECT * FROM t a LEFT JOIN t b ON b.id = a.v ORDER BY b.id LIMIT 3 | any rows
          SELECT * FROM t a LEFT JOIN t b ON a.id = b.v ORDER BY b.id LIMIT 3 | any rows
          SELECT * FROM t a JOIN t b ON a.id = b.v ORDER BY b.id LIMIT 3 |
          SELECT * FROM t a, t b WHERE b.id = a.v OR b.v = 1 ORDER BY a.id LIMIT 3 | any rows
          WITH t AS (SELECT v id, f FROM t) SELECT * FROM t ORDER BY id LIMIT 3 | any rows
          DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 9) |
          DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 9) | ARBITRARY
          UPDATE t SET v = u.v FROM t u WHERE u.id = t.v  |
          UPDATE t SET v = u.v FROM t u WHERE u.v = t.id  | ARBITRARY
          SELECT json_agg(f ORDER BY id) FROM t GROUP BY v |
          SELECT array_agg(x) FROM unnest('{1}'::int[]) x |
          SELECT ARRAY(SELECT v FROM t)                   | ARBITRARY
          SELECT row_number() OVER (PARTITION BY v ORDER BY id) FROM t |
          SELECT lag(f) OVER (ORDER BY v) FROM t          | ARBITRARY
          SELECT sum(v) OVER (ORDER BY v ROWS 1 PRECEDING) FROM t | ARBITRARY
          SELECT DISTINCT ON (v) f FROM t ORDER BY v, id  |
          DO 'BEGIN FOR r IN SELECT * FROM t LOOP END LOOP; END' | ARBITRARY
          SELECT max(id) FROM priced                      | ARBITRARY
          SELECT DISTINCT id FROM priced                  |
          SELECT jsonb_object_agg(v, f) FROM t            | ARBITRARY
          SELECT jsonb_object_agg(id, f) FROM t           |
          SELECT sum(f) FROM t                            | ARBITRARY
          SELECT array_agg(v) FROM t                      | ARBITRARY
          SELECT array_agg(v ORDER BY v) FROM t           |
          SELECT DISTINCT ON (v) id FROM t                | ARBITRARY
          SELECT 'today'::date                            | VOLATILE
          SELECT * FROM t TABLESAMPLE SYSTEM (1)          | VOLATILE
          UPDATE t SET f = random()                       | VOLATILE
          SELECT count(*) FROM pg_class                   | SERVER_STATE
          SELECT coalesce(xmin, NULL) FROM t                              | SERVER_STATE
          SELECT id FROM t FOR UPDATE SKIP LOCKED         | SKIPS_LOCKED
          SELECT take(v) FROM t                           | ARBITRARY
          SELECT take(v) FROM t ORDER BY id               |
          SELECT take(v) FROM t ORDER BY id LIMIT 1       |
          SELECT take(id) FROM t ORDER BY v LIMIT 1       | ARBITRARY any rows
          UPDATE t SET v = 1 FROM simple s WHERE s.v = t.id RETURNING t.* |
          SELECT * FROM take(1)                           |
          INSERT INTO U&"\\00E9" DEFAULT VALUES            | UNREADABLE
          SELECT pg_reload_conf()                         | UNREPLAYED SERVER_STATE
          DO 'BEGIN COPY t TO PROGRAM ''cat''; END'       | UNREPLAYED
          SECURITY LABEL FOR p ON ROLE r IS 'x'           | UNREPLAYED
          DO 'BEGIN REVOKE r FROM u; END'                 | UNREPLAYED
          DO $$ BEGIN EXECUTE concat('GRANT ', r); END $$ | UNREPLAYED UNREADABLE
          DO $$ BEGIN EXECUTE q USING 'grant'; END $$     | UNREADABLE
          DO 'BEGIN GRANT ALL ON t TO u WITH GRANT OPTION; END' |
          GRANT SELECT ON parameter TO u                  |
          REVOKE SELECT ON database, t FROM u             |
          COMMENT ON COLUMN role.name IS 'x'              |
          SELECT CASE WHEN v > 0 THEN revoke END FROM t   |
          SELECT a.v AS grant FROM t a JOIN t b ON role = 1 |
          SELECT max(a) FROM (SELECT id AS a FROM priced) s | ARBITRARY
          WITH c (a) AS (TABLE priced) SELECT DISTINCT a FROM c |
          WITH c (a) AS (TABLE amounts) SELECT DISTINCT a FROM c | ARBITRARY
          SELECT sum(c)::text FROM (SELECT * FROM t) s (a, b, c) | ARBITRARY
          WITH d AS (DELETE FROM priced RETURNING old o) SELECT o FROM d UNION SELECT o FROM d | ARBITRARY
          SELECT sum(v) FROM (SELECT * FROM t) s          |
          SELECT max(v) FROM t, (SELECT id AS a FROM priced) s |
          SELECT max(a) FROM priced x (a)                 | ARBITRARY
          SELECT sum(c)::text FROM t x (a, b, c)          | ARBITRARY
          SELECT CASE WHEN v > 0 THEN 1 END, 2 end, f FROM t ORDER BY id LIMIT 3 |
          CREATE VIEW other AS SELECT 1                   | SCHEMA_CHANGE
          """)
  void doubts(String sql, String doubts) {
    Footprint footprint = footprint(sql);
    String found = footprint.doubts.stream().map(Doubt::name).collect(Collectors.joining(" "));
    assertThat((found + (footprint.takesAnyRows() ? " any rows" : "")).strip())
        .isEqualTo(doubts == null ? "" : doubts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT f FROM t WHERE v > 0 AND 10 / v > 1                    | true
          SELECT 10 / v FROM t LIMIT 1                                  | true
          SELECT * FROM (SELECT 10 / v AS n FROM t WHERE v > 0) q WHERE n = 1 | true
          SELECT * FROM t a JOIN t b ON sqrt(coalesce(a.v, 1)) = b.f    | true
          DELETE FROM t WHERE f > 0 AND (t.f)::int = 1                  | true
          SELECT f FROM t WHERE 10 / v > 1                              | false
          SELECT 10 / v FROM t WHERE v > 0 AND f = 1 ORDER BY -v        | false
          SELECT f FROM t WHERE id = 1 AND 10 / v > 1                   | false
          SELECT t.*, count(*) FROM t WHERE v BETWEEN 1 AND 1 + 9 GROUP BY id LIMIT 1 | false
          SELECT * FROM t WHERE (v IN (1, 2) OR lower(v::text) = 'a') LIMIT 1 | false
          SELECT * FROM simple WHERE EXISTS (SELECT FROM t WHERE v = -1) | false
          UPDATE t SET v = v + 1 WHERE f > 0 AND v < 9                  | false
          INSERT INTO t (id, v) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1 WHERE t.v + 1 < 9 AND t.f > 0 | false
          INSERT INTO t (id, v) SELECT id, v FROM t WHERE v > 0 AND f > 0 | false
          SELECT take(1)                                                | false
          """)
  void maySkipBadRows(String sql, boolean may) {
    assertThat(footprint(sql).mayMeetBadRow()).isEqualTo(may);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DELETE FROM sale WHERE shop = 1 AND till = 'a'   | SELECT n FROM sale WHERE shop = 1 AND till = 'b' | false
          DELETE FROM sale WHERE shop = 1 AND till = 'a'   | SELECT n FROM sale WHERE shop IN (1, 2) | true
          DELETE FROM item WHERE shop = 1 AND id = 9       | SELECT * FROM item WHERE shop = 1 AND id BETWEEN 1 AND 8 | false
          UPDATE item SET stock = 1 WHERE shop = 2         | SELECT * FROM shop s JOIN item ON shop = s.id WHERE s.id = 1 | false
          UPDATE item SET stock = 1 WHERE shop = 2         | SELECT * FROM item LEFT JOIN shop s ON shop = s.id AND s.id = 1 | true
          UPDATE shop SET takings = 1 WHERE id = 1         | SELECT name FROM shop WHERE id = 1 | false
          UPDATE shop SET takings = 1 WHERE id = 1         | SELECT name FROM shop WHERE id = 1 AND takings > 0 | true
          UPDATE shop SET takings = 1 WHERE id = 1         | SELECT coalesce(xmin, NULL) FROM shop WHERE id = 1 | true
          UPDATE shop SET takings = 1                      | SELECT name FROM shop LIMIT 1 | true
          UPDATE shop SET name = '' WHERE id = 1           | SELECT name FROM shop WHERE id = 1 | true
          UPDATE shop SET takings = 1 WHERE id = 1         | INSERT INTO item VALUES (1, 1) | false
          UPDATE shop SET code = 1 WHERE id = 1            | INSERT INTO item VALUES (1, 1) | true
          SELECT FROM shop WHERE id = 1 FOR UPDATE         | INSERT INTO item VALUES (1, 1) | true
          INSERT INTO sale VALUES (1, 'a', 1, 2)           | SELECT FROM item WHERE shop = 1 AND id = 2 FOR UPDATE | true
          INSERT INTO sale VALUES (1, 'a', 1, 2)           | SELECT FROM item WHERE shop = 2 AND id = 1 FOR UPDATE | false
          INSERT INTO sale VALUES (1, 'a', 1, 2)           | INSERT INTO sale VALUES (1, 'a', 2, 2) | false
          INSERT INTO tag VALUES (1, 1, 'a')               | INSERT INTO tag VALUES (2, 1, 'b') | false
          INSERT INTO tag VALUES (1, 1, 'a')               | INSERT INTO tag VALUES (2, 1, 'a') | true
          DELETE FROM tag WHERE id = 1                     | INSERT INTO tag VALUES (2, 1, 'a') | true
          SELECT FROM shop WHERE id = 1 FOR UPDATE         | UPDATE tag SET n = 1 WHERE id = 1 | false
          SELECT FROM shop WHERE id = 1 FOR UPDATE         | UPDATE trip SET done = true | true
          DELETE FROM late_event WHERE id = 1              | INSERT INTO late_event VALUES (1) | true
          INSERT INTO event VALUES (1)                     | INSERT INTO event VALUES (1) | true
          INSERT INTO scan VALUES (1, 'a')                 | INSERT INTO scan VALUES (2, 'A') | true
          INSERT INTO heap VALUES (1)                      | INSERT INTO heap VALUES (1) | true
          INSERT INTO amounts VALUES (1)                   | INSERT INTO amounts VALUES (1) | false
          INSERT INTO tuned VALUES (1, 1, 1)               | INSERT INTO tuned VALUES (2, 1, 1) | false
          UPDATE bill SET cents = 1 WHERE id = 1           | SELECT refused FROM bill WHERE id = 1 | true
          UPDATE slip SET cents = 1 WHERE id = 1           | SELECT note FROM slip WHERE id = 1 | true
          UPDATE bill SET cents = 1 WHERE id = 1           | SELECT note FROM bill WHERE id = 1 | false
          SELECT FROM shop WHERE id = 1 FOR UPDATE         | UPDATE tag SET n = 1; UPDATE tag SET n = 2 WHERE id = 1 | true
          """)
  void keepsItsOrderAgainstTheCommitOf(String committed, String statements, boolean keeps) {
    var writer = new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of());
    List<Touch> reads = List.of();
    for (String sql : statements.split(";", -1)) {
      reads = footprint(sql, writer).reads;
    }
    List<Touch> releases = footprint(committed).releases;
    assertThat(reads.stream().anyMatch(it -> releases.stream().anyMatch(it::conflictsWith)))
        .isEqualTo(keeps);
  }

  @Test
  void aParameterThatAnotherUseMayTypeIsNoTextKey() {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    call.arguments = List.of("007".getBytes(UTF_8));
    var writer = new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of());
    Function<String, Touch> read =
        sql -> {
          call.statement = Statement.plain(sql);
          return new Footprint(schema, schema.effects(sql), call, writer).reads.getFirst();
        };
    assertThat(read.apply("SELECT FROM part WHERE sku = $1::text").isRow()).isTrue();
    assertThat(read.apply("SELECT FROM part WHERE n = $1 AND sku = $1::text").isRow()).isFalse();
  }

  @Test
  void aDatabasesOwnEqualityNamesNoRows() {
    Catalog plain = schema.catalog();
    var equals = new Catalog.Routine("=", "sql", "i", true, "SELECT true", List.of());
    var own =
        new Schema(
            new Catalog(
                plain.user(),
                plain.relations(),
                List.of(equals),
                plain.sequences(),
                plain.types(),
                plain.eventTriggers(),
                plain.settings(),
                plain.volatileBuiltins(),
                plain.majorVersion(),
                List.of(),
                plain.signatures(),
                plain.stableBuiltins(),
                List.of(),
                List.of(),
                List.of(),
                true));
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    call.statement = Statement.plain("SELECT FROM part WHERE sku = 'a'");
    var writer = new WritingTransaction(SurvivingRows.none(own), 0, false, List.of());
    assertThat(names(new Footprint(own, own.effects(call.statement.text()), call, writer).reads))
        .isEqualTo("part");
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE products SET stock = stock - 1, true",
    "UPDATE products SET stock = stock - 1 WHERE sku = $1, false",
    "UPDATE products SET price = 1, false"
  })
  void anotherRowsCheckMayFailAheadOfAConflict(String sql, boolean inDoubt) {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    call.outcome = OutcomeBuilder.failed("40001", "", 0);
    var writer = new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of());
    var footprint = new Footprint(schema, schema.effects(sql), call, writer);
    assertThat(footprint.doubts.contains(Doubt.ARBITRARY)).isEqualTo(inDoubt);
  }

  private static Footprint footprint(String sql) {
    return footprint(sql, new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of()));
  }

  private static Footprint footprint(String sql, WritingTransaction writer) {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    Template template = Template.of(sql);
    call.statement = template.statement();
    call.arguments = template.arguments();
    return new Footprint(schema, schema.effects(call.statement.text()), call, writer);
  }

  /** Leaves out the objects that stand for locks alone. */
  private static String names(List<Touch> touches) {
    return touches.stream()
        .filter(touch -> !touch.table().contains("#"))
        .map(
            touch ->
                touch.table()
                    + (touch.isWholeTable() ? "" : "/" + touch.low())
                    + (touch.isWholeTable() || touch.low() == touch.high()
                        ? ""
                        : ".." + touch.high()))
        .distinct()
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
