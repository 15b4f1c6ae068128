package reprise.postgres.analysis.walk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.host.PostgresServer;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.nondeterminism.Consequences;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Exchange;
import reprise.sqltext.Template;

/** What is proved exact and what is not, with a neighbour on the other side of each rule. */
final class DoubtRulesIT {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist;
      CREATE DOMAIN weight AS numeric; CREATE DOMAIN cargo AS weight; CREATE DOMAIN email AS citext;
      CREATE DOMAIN cents AS numeric(9, 2); CREATE DOMAIN toll AS cents;
      CREATE DOMAIN ratio AS float8; CREATE DOMAIN share AS ratio; CREATE TYPE band AS RANGE (subtype = float8);
      CREATE TABLE parcel (id int PRIMARY KEY, route int, n int, kg cargo, toll toll, part share,
        mail email, note text, at point, pay money, tag bpchar, code char(2), band band, due timestamptz);
      CREATE TABLE route (id int PRIMARY KEY, n int, f float8, state text, other int);
      CREATE TABLE tag (id serial PRIMARY KEY, name text UNIQUE, n int);
      CREATE TABLE log (route int, n int); CREATE TABLE watched (LIKE route INCLUDING ALL);
      CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO log VALUES (NEW.id, NEW.n); RETURN NULL; END';
      CREATE TRIGGER audit AFTER UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION audit();
      CREATE FUNCTION see(int) RETURNS bool LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING true';
      CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM parcel';
      CREATE FUNCTION km(int) RETURNS share LANGUAGE sql AS 'SELECT 1';
      CREATE FUNCTION price(int) RETURNS numeric LANGUAGE sql AS 'SELECT $1 * 1.5';
      CREATE FUNCTION version(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
      CREATE AGGREGATE sum(text) (sfunc = textcat, stype = text);
      CREATE TABLE guarded (id int PRIMARY KEY); CREATE POLICY seen ON guarded USING (see(id));
      CREATE TABLE account (id int PRIMARY KEY, n int CHECK (n >= 0));
      CREATE FUNCTION tenant() RETURNS int LANGUAGE sql AS 'SELECT set_config(''a.t'', max(id)::text, true)::int FROM route';
      CREATE FUNCTION keep(int) RETURNS text LANGUAGE sql AS 'SELECT set_config(''a.t'', $1::text, true)';
      CREATE TABLE shift (starts timestamptz, ends timestamptz, seen timestamptz, CHECK (starts < ends));
      CREATE EXTENSION hstore; CREATE TYPE leg AS (km real, stops int);
      CREATE FUNCTION seen(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN see($1); END';
      CREATE FUNCTION day(timestamptz) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 || version()';
      CREATE FUNCTION known(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n FROM public.log LIMIT 1';
      CREATE FUNCTION seen_order(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT seen($1)::int * btint4cmp($1, $2)';
      CREATE OPERATOR CLASS seen_ops FOR TYPE int USING btree AS OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 seen_order(int, int);
      CREATE TABLE indexed (id int PRIMARY KEY, n int); CREATE INDEX ON indexed (seen(n));
      CREATE TABLE classed (id int PRIMARY KEY, n int); CREATE INDEX ON classed (n seen_ops);
      CREATE TABLE sampled (id int PRIMARY KEY, n int); CREATE STATISTICS sample ON (seen(n)) FROM sampled;
      CREATE TABLE dated (id int PRIMARY KEY, due timestamptz); CREATE INDEX ON dated (day(due), known(id));
      CREATE FUNCTION by_field(l leg) RETURNS text LANGUAGE sql AS 'SELECT sum(n * l.km)::text FROM parcel';
      CREATE FUNCTION by_count(l leg) RETURNS text LANGUAGE sql AS 'SELECT sum(n * l.stops)::text FROM parcel';
      CREATE FUNCTION by_array(s share[], f real[]) RETURNS text LANGUAGE sql AS 'SELECT sum(f[n])::text FROM parcel';
      """;

  private static Catalog catalog;
  private static Schema schema;

  @BeforeAll
  static void readCatalog() {
    try (var server = PostgresServer.start();
        var database = new Database(ServerUrl.parse(server.url()))) {
      database.execute(SCHEMA);
      catalog = Catalog.read(database);
      schema = new Schema(catalog);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          doubt | SELECT max(kg) FROM parcel
          doubt | SELECT DISTINCT mail FROM parcel
          doubt | SELECT DISTINCT tag FROM parcel
          doubt | SELECT DISTINCT band FROM parcel
          doubt | SELECT DISTINCT note::email FROM parcel
          exact | SELECT DISTINCT toll, code, note::toll FROM parcel
          doubt | SELECT sum(part) FROM parcel
          doubt | SELECT sum(n::share) FROM parcel
          doubt | SELECT sum(km(n)) FROM parcel
          doubt | SELECT sum(sin(toll)) FROM parcel
          doubt | SELECT sum(log10(n)) FROM parcel
          doubt | SELECT sum(n ^ 3) FROM parcel
          doubt | SELECT sum(at <-> at) FROM parcel
          doubt | SELECT sum(note <-> 'a') FROM parcel
          doubt | SELECT sum(similarity(note, 'a')) FROM parcel
          doubt | SELECT sum(ts_rank(to_tsvector(note), 'a')) FROM parcel
          doubt | SELECT sum(pay / pay) FROM parcel
          doubt | SELECT sum(note) FROM parcel
          exact | SELECT sum(toll ^ 2), sum(n <-> 1), sum(pay / 2), sum(length(trim(note))) FROM parcel
          exact | SELECT sum(abs(n - 1) * 2), avg(-toll), sum(round(n)), max(price(n)) FROM parcel
          doubt | SELECT by_field(NULL)
          exact | SELECT by_count(NULL)
          doubt | SELECT by_array(NULL, NULL)
          doubt | DO 'DECLARE s share; BEGIN PERFORM sum(n * s) FROM parcel; END'
          doubt | DO 'DECLARE s route.f%TYPE; t ALIAS FOR s; BEGIN PERFORM sum(n * t) FROM parcel; END'
          exact | DO 'DECLARE s route.n%TYPE; BEGIN PERFORM sum(n * s) FROM parcel; END'
          doubt | DO 'DECLARE r route%ROWTYPE; BEGIN PERFORM sum(n * r.f) FROM parcel; END'
          doubt | DO 'DECLARE r record; BEGIN FOR r IN TABLE route ORDER BY id LOOP PERFORM sum(n * r.f) FROM parcel; END LOOP; END'
          exact | DO 'DECLARE r record; BEGIN FOR r IN TABLE route ORDER BY id LOOP PERFORM sum(n * r.other) FROM parcel; END LOOP; END'
          doubt | DO $$ DECLARE s real; BEGIN EXECUTE 'SELECT sum(n * $1) FROM parcel' USING s; END $$
          exact | INSERT INTO indexed VALUES (1, 1)
          doubt | UPDATE indexed SET n = 1 WHERE id = 1
          exact | DELETE FROM indexed WHERE id = 1
          doubt | SELECT FROM indexed WHERE seen(n)
          doubt | REINDEX TABLE indexed
          doubt | UPDATE classed SET n = 1 WHERE id = 1
          exact | UPDATE sampled SET n = 1 WHERE id = 1
          doubt | ANALYZE sampled
          exact | ANALYZE dated
          exact | UPDATE dated SET due = NULL WHERE id = 1
          exact | SELECT skeys('a=>1'), generate_series(1, 9)
          doubt | SELECT version()
          exact | SELECT version(1)
          doubt | SELECT aclexplode('{}')
          exact | SELECT to_char(due, 'YYYY'), to_jsonb(note) FROM parcel
          doubt | SELECT own_window(n) OVER () FROM parcel
          exact | SELECT own_window(n) OVER (ORDER BY id), cume_dist() OVER (ORDER BY n) FROM parcel
          doubt | SELECT ids(), generate_series(1, 9)
          doubt | SELECT * FROM ROWS FROM (ids(), abs(1))
          exact | SELECT ids(), 1
          exact | SELECT unnest('{1}'::int[]), generate_series(1, 9)
          doubt | SELECT FROM parcel p JOIN route r ON r.id = p.route WHERE see(p.n)
          doubt | SELECT FROM parcel p JOIN route r ON r.id = p.route AND see(p.n)
          doubt | SELECT FROM parcel WHERE see(n) AND route IN (SELECT id FROM route)
          doubt | SELECT FROM parcel WHERE see(n) ORDER BY id LIMIT 1
          doubt | SELECT EXISTS (SELECT FROM parcel WHERE see(n))
          doubt | SELECT FROM parcel p, route r, see(p.n) WHERE r.id = p.route
          doubt | DELETE FROM parcel p USING route r WHERE r.id = p.route AND see(p.n)
          doubt | TABLE guarded
          exact | SELECT FROM parcel WHERE route = 1 AND see(n)
          exact | SELECT FROM parcel p, see(p.n)
          exact | SELECT FROM see(1), parcel p, route r
          exact | SELECT see(p.n) FROM parcel p JOIN route r ON r.id = p.route
          doubt | SELECT set_config('a.b', note, false) FROM parcel
          doubt | SELECT keep(n) FROM parcel
          exact | SELECT FROM parcel p JOIN route r ON r.id = p.route WHERE r.n = tenant()
          doubt | INSERT INTO log VALUES (ids(), generate_series(1, 9))
          doubt | SELECT setval('tag_id_seq', n) FROM parcel
          exact | SELECT set_config('a.b', note, false) FROM parcel WHERE id = 1
          exact | SELECT set_config('a.b', note, false) FROM parcel ORDER BY id
          exact | SELECT set_config('a.b', 'c', false) FROM parcel
          exact | SELECT setval('tag_id_seq', max(id)) FROM tag
          exact | SELECT set_config(key, value, true) FROM json_each_text('{}')
          doubt | UPDATE route SET n = x.n FROM (VALUES (1, 1), (1, 2)) x (id, n) WHERE route.id = x.id
          exact | UPDATE route SET n = x.n FROM (VALUES (1, 1), (2, 1)) x (id, n) WHERE route.id = x.id
          exact | UPDATE route SET n = x.n FROM (VALUES (1, 1), (2, 1)) x (id, n) WHERE x.id::int = route.id
          exact | UPDATE route SET n = 1 FROM (VALUES (1, 1), (1, 2)) x (id, n) WHERE route.id = x.id
          exact | UPDATE log l SET n = x.n FROM (VALUES (1, 1), (1, 2)) x (r, n) WHERE l.route = r AND l.n = x.n
          exact | WITH x (id, n) AS (VALUES (1, 1), (2, 1)) UPDATE route r SET n = x.n FROM x WHERE r.id = x.id
          doubt | UPDATE route r SET n = x.n FROM unnest('{1,1}'::int[], '{1,2}'::int[]) x (id, n) WHERE r.id = x.id
          exact | UPDATE route r SET n = x.n FROM unnest('{1,2}'::int[], '{1,1}'::int[]) x (id, n) WHERE r.id = x.id
          exact | UPDATE route r SET n = x.n FROM (SELECT unnest(ARRAY[1, 2]) id, unnest(ARRAY[1, 1]) n) x WHERE r.id = x.id
          exact | UPDATE route r SET n = x.n FROM (SELECT * FROM unnest('{1,2}'::int[]) WITH ORDINALITY u (id, n)) x WHERE r.id = x.id
          exact | UPDATE route r SET n = i FROM generate_series(1, 9) i WHERE r.id = i
          doubt | UPDATE route r SET n = x.n FROM json_to_recordset('[{"id":1},{"id":1}]') x (id int, n int) WHERE r.id = x.id
          exact | UPDATE route r SET n = x.n FROM json_to_recordset('[{"id":1},{"id":2}]') x (id int, n int) WHERE r.id = x.id
          doubt | UPDATE route r SET n = x.n FROM (TABLE parcel ORDER BY id) x WHERE r.id = x.route
          """)
  void statements(String expected, String sql) {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    Template template = Template.of(sql);
    call.statement = template.statement();
    call.arguments = template.arguments();
    var writer = new WritingTransaction(SurvivingRows.none(schema), 0, false, List.of());
    var footprint = new Footprint(schema, schema.effects(call.statement.text()), call, writer);
    assertThat(footprint.doubts.isEmpty() ? "exact" : "doubt").as(sql).isEqualTo(expected);
  }

  /** Each is the body of a trigger that fires after each row of an update. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          any order | INSERT INTO log VALUES (NEW.route, NEW.n);
          any order | UPDATE route SET n = n + NEW.n - OLD.n, state = 'new' WHERE id = NEW.route;
          any order | UPDATE route SET n = n - OLD.n WHERE id = OLD.route; UPDATE route SET n = n + NEW.n WHERE id = NEW.route;
          one order | UPDATE route SET n = n - NEW.n WHERE id = NEW.route AND n >= NEW.n;
          any order | UPDATE route SET n = n - 1 WHERE id = NEW.route AND n > 0;
          one order | UPDATE route SET n = n - 1 WHERE id = NEW.route AND n > 0; IF FOUND THEN PERFORM see(NEW.id); END IF;
          one order | UPDATE route SET n = n + n / 2 + NEW.n WHERE id = NEW.route;
          one order | UPDATE route SET n = n + NEW.n, other = n WHERE id = NEW.route;
          one order | UPDATE route SET f = f + NEW.n WHERE id = NEW.route;
          one order | UPDATE account SET n = n + NEW.n WHERE id = NEW.route;
          any order | UPDATE account SET n = n + 1 WHERE id = NEW.route;
          any order | INSERT INTO log VALUES (tenant(), NEW.n);
          one order | UPDATE watched SET n = n + NEW.n WHERE id = NEW.route;
          any order | UPDATE watched SET other = other + NEW.n WHERE id = NEW.route;
          one order | UPDATE route SET n = NEW.n WHERE id = NEW.route;
          any order | UPDATE route SET n = NEW.n WHERE id = NEW.id;
          one order | IF NEW.n > 0 THEN UPDATE route SET n = 1; ELSE UPDATE route SET n = 2; END IF;
          one order | IF NEW.n > 0 THEN UPDATE route SET n = n + 1; ELSE UPDATE route SET n = 0; END IF;
          one order | UPDATE route SET n = (SELECT n FROM parcel WHERE id = NEW.id) WHERE id = NEW.route;
          any order | UPDATE route SET n = (SELECT sum(n) FROM parcel p WHERE p.route = route.id) WHERE id IN (OLD.route, NEW.route);
          any order | UPDATE route SET n = (SELECT sum(n) FROM parcel WHERE route = OLD.route) WHERE id = OLD.route; UPDATE route SET n = (SELECT sum(n) FROM parcel WHERE route = NEW.route) WHERE id = NEW.route;
          any order | UPDATE route SET n = (SELECT sum(n) FROM parcel WHERE route = coalesce(NEW.route, OLD.route)) WHERE id = coalesce(NEW.route, OLD.route);
          one order | UPDATE route r SET n = p.n FROM parcel p WHERE p.id = NEW.id AND r.id = p.route;
          one order | INSERT INTO route VALUES (NEW.route, NEW.n) ON CONFLICT DO NOTHING;
          any order | INSERT INTO route VALUES (NEW.id, NEW.n) ON CONFLICT DO NOTHING;
          any order | INSERT INTO tag (name) VALUES (NEW.note) ON CONFLICT DO NOTHING;
          any order | INSERT INTO route VALUES (NEW.route, 0) ON CONFLICT DO NOTHING; UPDATE route SET n = n + NEW.n WHERE id = NEW.route;
          one order | INSERT INTO route VALUES (NEW.route) ON CONFLICT DO NOTHING; IF FOUND THEN PERFORM see(NEW.id); END IF;
          any order | INSERT INTO route VALUES (NEW.route, 1) ON CONFLICT (id) DO UPDATE SET n = route.n + 1;
          any order | INSERT INTO route VALUES (NEW.route, NEW.n) ON CONFLICT (id) DO UPDATE SET n = route.n + excluded.n;
          any order | INSERT INTO route VALUES (NEW.route, -NEW.n) ON CONFLICT (id) DO UPDATE SET n = route.n - NEW.n;
          one order | INSERT INTO route VALUES (NEW.route, 0) ON CONFLICT (id) DO UPDATE SET n = route.n + NEW.n;
          one order | INSERT INTO route VALUES (NEW.route, NEW.n) ON CONFLICT (id) DO UPDATE SET n = route.n + 1;
          one order | INSERT INTO route VALUES (NEW.route, NEW.n) ON CONFLICT (id) DO UPDATE SET n = excluded.n;
          one order | INSERT INTO route VALUES (NEW.route, NEW.n) ON CONFLICT (id) DO UPDATE SET state = 'again';
          any order | UPDATE route SET n = n + NEW.n WHERE id = NEW.route; IF NOT FOUND THEN INSERT INTO route VALUES (NEW.route, NEW.n); END IF;
          one order | UPDATE route SET state = 'seen' WHERE id = NEW.route; IF NOT FOUND THEN INSERT INTO route VALUES (NEW.route, NEW.n); END IF;
          one order | BEGIN INSERT INTO route VALUES (NEW.route, NEW.n); EXCEPTION WHEN unique_violation THEN NULL; END;
          any order | BEGIN INSERT INTO log VALUES (NEW.route, NEW.n); EXCEPTION WHEN OTHERS THEN NULL; END;
          any order | DELETE FROM log WHERE route = NEW.route;
          one order | DELETE FROM log WHERE route = NEW.route; INSERT INTO log VALUES (NEW.route, NEW.n);
          any order | DELETE FROM log WHERE route = OLD.id; INSERT INTO log VALUES (NEW.id, NEW.n);
          any order | DELETE FROM log WHERE route = NEW.route; INSERT INTO log SELECT route, sum(n) FROM parcel WHERE route = NEW.route GROUP BY 1;
          one order | MERGE INTO route USING (SELECT NEW.route AS id) s ON s.id = route.id WHEN MATCHED THEN UPDATE SET n = NEW.n;
          one order | PERFORM set_config('a.last', NEW.note, true);
          any order | PERFORM set_config('a.fired', 'yes', true);
          """)
  void triggers(String expected, String body) {
    Schema with =
        with(
            "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s RETURN NULL; END$$"
                .formatted(body),
            "CREATE TRIGGER fire AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION fire()");
    Effects effects = with.effects("UPDATE parcel SET n = 1");
    assertThat(effects.doubts).as(body).isEmpty();
    assertThat(effects.writing.orderMatters ? "one order" : "any order")
        .as(body)
        .isEqualTo(expected);
  }

  /** Each is the body of a routine, in which {@code t} is the running clock. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | IF t > now() THEN RAISE 'late'; END IF;
          true  | IF t > now() THEN NULL; ELSIF n > 0 THEN RAISE EXCEPTION 'early'; END IF;
          true  | IF t < now() THEN RETURN; END IF; RAISE 'late';
          true  | ASSERT t < now();
          true  | SELECT id INTO STRICT n FROM parcel WHERE due > t;
          true  | PERFORM FROM parcel WHERE due > t; IF NOT FOUND THEN RAISE 'late'; END IF;
          true  | WHILE t > now() LOOP RAISE 'late'; END LOOP;
          true  | UPDATE shift SET starts = t;
          true  | INSERT INTO route SELECT id FROM parcel WHERE due < t;
          false | UPDATE shift SET seen = t;
          false | IF n < 0 THEN RAISE 'negative'; END IF; UPDATE parcel SET due = t;
          false | UPDATE parcel SET due = t WHERE id = n; IF NOT FOUND THEN RAISE 'no such'; END IF;
          false | IF t > now() THEN RAISE WARNING 'late'; END IF;
          false | IF n > 0 THEN IF t > now() THEN RETURN; END IF; ELSE RAISE 'zero'; END IF;
          false | DELETE FROM log WHERE t > now();
          """)
  void theClockMayFail(boolean expected, String body) {
    Schema with =
        with(
            "CREATE FUNCTION run(n int) RETURNS void LANGUAGE plpgsql AS $$DECLARE t timestamptz := clock_timestamp(); BEGIN %s END$$"
                .formatted(body));
    assertThat(Consequences.of(with, with.effects("SELECT run(1)")).mayFail())
        .as(body)
        .isEqualTo(expected);
  }

  private static Schema with(String... definitions) {
    return Schema.during(catalog, catalog, Stream.of(definitions));
  }
}
