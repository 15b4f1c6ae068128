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
      CREATE TYPE trip AS (first leg, legs leg[], seats int); CREATE TYPE stay AS (nights int, due timestamptz);
      CREATE TABLE invoice (id int PRIMARY KEY, n int, price numeric(9, 2), off numeric(9, 2), rate numeric(9, 3),
        doc jsonb, kg float8[], way path, leg leg, trip trip, parts share[], counts int[], note text);
      CREATE TABLE till (id int PRIMARY KEY, n int, total numeric(12, 2), free numeric, tens numeric(9, -1),
        pay money, wait interval, whole interval(0), open int4multirange);
      CREATE FUNCTION net(d numeric) RETURNS numeric LANGUAGE sql AS 'SELECT coalesce(d, 0)';
      CREATE FUNCTION taxed(d numeric) RETURNS numeric LANGUAGE sql AS 'SELECT d * 1.2';
      CREATE FUNCTION capped(d numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN IF d > 5 THEN RETURN 5; END IF; RETURN d; END';
      CREATE FUNCTION points(d numeric) RETURNS int LANGUAGE sql AS 'SELECT d * 0.1';
      CREATE FUNCTION credit(who int, d numeric) RETURNS void LANGUAGE sql AS 'UPDATE till SET total = total + d WHERE id = who';
      CREATE FUNCTION legs() RETURNS SETOF leg STABLE LANGUAGE sql AS 'SELECT (leg).* FROM invoice';
      CREATE FUNCTION loads() RETURNS TABLE (tons float8, crates int) STABLE LANGUAGE sql AS 'SELECT kg[1], n FROM invoice';
      CREATE FUNCTION spot(int) RETURNS point LANGUAGE sql AS 'SELECT point($1, 1)';
      CREATE FUNCTION by_point(p point) RETURNS text LANGUAGE sql AS 'SELECT sum(n * p[0])::text FROM parcel';
      CREATE FUNCTION due_of(body jsonb) RETURNS timestamptz LANGUAGE plpgsql AS $$BEGIN RETURN body ->> 'due'; END$$;
      CREATE FUNCTION save(body jsonb) RETURNS void LANGUAGE plpgsql
        AS $$DECLARE t timestamptz := body ->> 'due'; BEGIN UPDATE parcel SET due = t WHERE id = 1; END$$;
      CREATE FUNCTION label(body jsonb) RETURNS void LANGUAGE plpgsql
        AS $$DECLARE t text := body ->> 'due'; BEGIN UPDATE parcel SET note = t WHERE id = 1; END$$;
      CREATE FUNCTION stops(int) RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM parcel WHERE route = $1 ORDER BY id';
      CREATE FUNCTION stop_list(int) RETURNS int[] STABLE LANGUAGE sql AS 'SELECT ARRAY[$1, 2]';
      CREATE FUNCTION steps(int) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; RETURN NEXT 2; END';
      CREATE FUNCTION load_of(int) RETURNS TABLE (n bigint) STABLE LANGUAGE sql AS 'SELECT count(*) FROM parcel WHERE route = $1';
      CREATE FUNCTION counts(text) RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT unnest(counts) FROM invoice WHERE note = $1';
      CREATE TABLE seen_as (mail email UNIQUE, n int, shown text); CREATE TABLE seen_at (day date UNIQUE, first timestamptz);
      CREATE TABLE weights (kg numeric UNIQUE); CREATE TABLE tolls (toll numeric(9, 1) UNIQUE, first numeric);
      CREATE TABLE early (due timestamptz); CREATE TABLE late (due timestamptz); CREATE TABLE later (due timestamptz);
      CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.due := TG_ARGV[0]; RETURN NEW; END';
      CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN json_populate_record(NEW, TG_ARGV[0]::json); END';
      CREATE TRIGGER stamp BEFORE INSERT ON early FOR EACH ROW EXECUTE FUNCTION stamp('2024-01-01');
      CREATE TRIGGER stamp BEFORE INSERT ON late FOR EACH ROW EXECUTE FUNCTION stamp(now);
      CREATE TRIGGER fill BEFORE INSERT ON later FOR EACH ROW EXECUTE FUNCTION fill('{"due": "tomorrow"}');
      CREATE TABLE history (id oid, source regclass, note text);
      CREATE FUNCTION nights(s stay) RETURNS date LANGUAGE sql AS 'SELECT s.due';
      CREATE VIEW by_note AS SELECT id, route FROM parcel ORDER BY note;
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
          doubt | SELECT coalesce(off, 0), count(*) FROM invoice GROUP BY 1
          exact | SELECT coalesce(off, 0.00), count(*) FROM invoice GROUP BY 1
          exact | SELECT DISTINCT coalesce(off, '0.00'), coalesce(off, price), nullif(off, 0), coalesce(off, NULL) FROM invoice
          doubt | SELECT DISTINCT coalesce(off, rate) FROM invoice
          doubt | SELECT DISTINCT coalesce(n, 0.0) FROM invoice
          exact | SELECT DISTINCT coalesce(n, 0), coalesce(note, '0.0'), CASE WHEN n > 1 THEN '1.0' ELSE '1' END FROM invoice
          doubt | SELECT min(greatest(off, 0)) FROM invoice
          doubt | SELECT max(CASE WHEN off IS NULL THEN 0 ELSE off END) FROM invoice
          doubt | SELECT max(CASE n WHEN 1 THEN price * 0.9 ELSE price END) FROM invoice
          exact | SELECT max(CASE rate WHEN 1.5 THEN price * 2 WHEN 2 THEN -price END) FROM invoice
          doubt | SELECT max(coalesce(off, 0) * n) FROM invoice
          exact | SELECT max(price - coalesce(off, 0)), max(round(coalesce(off, 0), 2)), max(coalesce(off, 0)::numeric(9, 2)) FROM invoice
          exact | SELECT coalesce(max(off), 0), sum(coalesce(off, 0)), count(DISTINCT coalesce(off, 0)), max(n / 100.0) FROM invoice
          exact | SELECT DISTINCT coalesce(off, 0)::text, coalesce(off, 0) > 1, coalesce(concat(price, 'p'), '-') FROM invoice
          doubt | SELECT DISTINCT round(price, n) FROM invoice
          exact | SELECT DISTINCT coalesce(round(rate, 2), off) FROM invoice
          doubt | SELECT DISTINCT coalesce(round(rate, 1), off) FROM invoice
          doubt | SELECT max((price * 2) / (rate + 1)) FROM invoice
          doubt | SELECT price FROM invoice UNION SELECT rate FROM invoice
          exact | SELECT id, price FROM invoice UNION SELECT n, off FROM invoice
          doubt | SELECT max(v) FROM (SELECT price AS v FROM invoice UNION ALL SELECT n FROM invoice) s
          doubt | SELECT max(v) FROM (SELECT lag(price, 1, 0) OVER (ORDER BY id) AS v FROM invoice) s
          doubt | SELECT max(v) FROM (SELECT coalesce(sum(price), 0) AS v FROM invoice GROUP BY n) s
          doubt | SELECT max(v) FROM invoice, LATERAL (VALUES (price), (0)) s (v)
          doubt | SELECT array_agg(coalesce(off, 0) ORDER BY coalesce(off, 0)) FROM invoice
          doubt | SELECT array_agg(v ORDER BY v) FROM (SELECT coalesce(n, 0.0) AS v FROM invoice) s
          exact | SELECT array_agg(v ORDER BY v) FROM (SELECT coalesce(n, 0) AS v FROM invoice) s
          doubt | SELECT DISTINCT coalesce(code, 'x') FROM parcel
          exact | SELECT DISTINCT coalesce(code, 'XX'), coalesce(code, 'unknown'), width_bucket(coalesce(toll, 0), 0, 9, 3) FROM parcel
          doubt | SELECT DISTINCT coalesce(toll, 0) FROM parcel
          exact | SELECT DISTINCT coalesce(toll, 0::toll), coalesce(extract(year FROM due), 0) FROM parcel
          doubt | SELECT max(net(off)) FROM invoice
          exact | SELECT max(net(n)), max(taxed(off)), max(points(coalesce(off, 0))) FROM invoice
          doubt | SELECT max(taxed(coalesce(off, 0))) FROM invoice
          doubt | SELECT max(capped(off)) FROM invoice
          exact | SELECT credit(n, price), credit(n, 0.05) FROM invoice
          doubt | SELECT credit(n, rate) FROM invoice
          doubt | SELECT credit(d => rate, who => n) FROM invoice
          doubt | SELECT credit(n, 0.005) FROM invoice
          exact | SELECT credit(1, 0.005)
          doubt | SELECT sum(at[0]) FROM parcel
          doubt | SELECT sum(lower(band)) FROM parcel
          doubt | SELECT sum(kg[1]) FROM invoice
          doubt | SELECT sum(parts[1]) FROM invoice
          doubt | SELECT sum(v) FROM (SELECT unnest(kg) AS v FROM invoice) s
          doubt | SELECT avg(v) FROM invoice, unnest(kg) v
          doubt | SELECT sum((leg).km)::text FROM invoice
          doubt | SELECT sum((trip).legs[1].km)::text FROM invoice
          doubt | SELECT sum(km)::text FROM invoice, unnest((trip).legs)
          doubt | SELECT sum((point(n, price))[1]) FROM invoice
          doubt | SELECT sum((note::point)[1]) FROM invoice
          doubt | SELECT sum((note::leg).km)::text FROM invoice
          doubt | SELECT sum((spot(n))[0])::text FROM invoice
          doubt | SELECT by_point(NULL)
          doubt | SELECT sum(km)::text FROM legs()
          doubt | SELECT sum(tons)::text FROM loads()
          doubt | SELECT sum(a)::text FROM loads() x (a, b)
          doubt | SELECT sum(v)::text FROM invoice, jsonb_to_record(doc) x (v float8, w int)
          doubt | SELECT sum(km)::text FROM invoice, jsonb_populate_record(NULL::leg, doc)
          doubt | SELECT sum(v)::text FROM invoice, xmltable('/a' PASSING (note::xml) COLUMNS v float8)
          exact | SELECT sum(w)::text FROM invoice, jsonb_to_record(doc) x (v float8, w int)
          exact | SELECT sum(crates)::text, sum(stops)::text FROM loads(), legs()
          exact | SELECT sum((leg).stops), sum((trip).seats), sum(counts[1]), sum(cardinality(kg)), sum(npoints(way)) FROM invoice
          doubt | SELECT array_agg(r.n) FROM parcel p LEFT JOIN route r ON r.id = p.route AND r.id = 1
          doubt | SELECT array_agg(r.n) FROM route r RIGHT JOIN parcel p ON r.id = 1 AND p.n > 0
          doubt | SELECT array_agg(t.n) FROM parcel p LEFT JOIN tag t ON t.name = 'a' AND t.n = p.n
          doubt | SELECT array_agg(s.top) FROM parcel p LEFT JOIN (SELECT max(n) AS top FROM route) s ON s.top = p.n
          doubt | SELECT array_agg(t.n) FROM parcel p LEFT JOIN (route r JOIN tag t ON t.id = 1) ON r.id = p.route
          doubt | SELECT array_agg(t.n) FROM parcel p LEFT JOIN route r ON r.id = 1 AND p.n > 0 LEFT JOIN tag t ON t.id = r.other
          doubt | SELECT array_agg(r.n) FROM parcel p LEFT JOIN (SELECT * FROM route WHERE id = 1) r USING (n)
          doubt | SELECT array_agg(a) FROM (SELECT 1 AS a) x FULL JOIN (SELECT 2 AS b) y ON a = b
          exact | SELECT array_agg(r.n) FROM parcel p LEFT JOIN route r ON r.id = 1
          exact | SELECT array_agg(r.n) FROM parcel p LEFT JOIN route r ON r.id = p.route WHERE r.id = 1
          exact | SELECT array_agg(r.n ORDER BY p.id) FROM parcel p LEFT JOIN route r ON r.id = p.route AND r.id = 1
          exact | SELECT array_agg(r.n ORDER BY r.id) FROM parcel p LEFT JOIN route r ON r.id = p.route
          exact | SELECT array_agg(r.n ORDER BY p.id, r.id) FROM parcel p FULL JOIN route r ON r.id = p.route
          doubt | UPDATE parcel SET due = b.due FROM (SELECT '{"due":"now()"}'::json AS j) p, LATERAL json_to_record(p.j) b (due timestamptz) WHERE id = 1
          exact | UPDATE parcel SET due = b.due FROM (SELECT '{"note":"leaves today"}'::json AS j) p, LATERAL json_to_record(p.j) b (due timestamptz) WHERE id = 1
          exact | SELECT * FROM json_to_record('{"note":"today"}') b (note text)
          doubt | SELECT * FROM json_to_recordset('[{"due":"tomorrow 10:00"}]') AS (due date)
          doubt | SELECT ('{"due":"now"}'::jsonb ->> 'due')::timestamptz
          exact | SELECT '{"due":"now"}'::jsonb ->> 'due'
          doubt | SELECT (e ->> 'due')::date FROM jsonb_array_elements('[{"due":"Today"}]') e
          doubt | SELECT * FROM json_populate_record(NULL::stay, '{"due":"now"}'::json)
          doubt | SELECT ('due=>now'::hstore -> 'due')::date
          doubt | SELECT v::date FROM unnest('{2024-01-01,first,today}'::text[]) v
          doubt | SELECT * FROM xmltable('/a' PASSING ('<a><due>now</due></a>') COLUMNS due timestamptz)
          doubt | SELECT date('{"due":"now"}'::json ->> 'due')
          doubt | DO $$BEGIN EXECUTE format('UPDATE parcel SET due = %L WHERE id = 1', '{"due":"now"}'::json ->> 'due'); END$$
          doubt | SELECT ('{"due":"10:00 am tomorrow"}'::json ->> 'due')::timestamp
          doubt | SELECT ('{"due":"today at 10:00"}'::json ->> 'due')::timestamp
          doubt | SELECT nights('(2,now)')
          exact | SELECT label('{"due":"(call me, now or never)"}')
          doubt | SELECT due_of('{"due":"now"}')
          doubt | SELECT save('{"due":"now"}')
          exact | SELECT save('{"due":"2024-01-01"}'), label('{}')
          exact | SELECT label('{"due":"now"}')
          doubt | DO $$BEGIN PERFORM * FROM json_to_record('{"due":"now"}') b (due date); END$$
          exact | INSERT INTO early DEFAULT VALUES
          doubt | INSERT INTO late DEFAULT VALUES
          doubt | INSERT INTO later DEFAULT VALUES
          doubt | SELECT current_schemas(true)
          doubt | SELECT unnest(current_schemas(1 = 1))
          exact | SELECT current_schemas(false), current_schema
          doubt | UPDATE parcel SET note = current_schemas(false) WHERE id = 1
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

  /** An open order of rows is not compared. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          compared | SELECT stops(id) FROM route
          compared | SELECT stops(id) FROM route GROUP BY id
          compared | SELECT steps(id) FROM route
          compared | SELECT counts('a')
          compared | SELECT s FROM route, stops(id) s
          compared | SELECT s FROM route LEFT JOIN LATERAL (SELECT stops(id)) x (s) ON true
          compared | SELECT * FROM (SELECT stops(id) FROM route) x
          compared | SELECT unnest(stop_list(id)) FROM route
          compared | SELECT s FROM route, unnest(stop_list(id)) s
          compared | SELECT p.id FROM route r, LATERAL (SELECT id FROM parcel WHERE route = r.id ORDER BY note) p
          compared | SELECT v.id FROM route r JOIN by_note v ON v.route = r.id
          open     | SELECT DISTINCT stops(id) FROM route
          open     | SELECT s, count(*) FROM route, stops(id) s GROUP BY s
          open     | SELECT ids() FROM route
          open     | SELECT * FROM route, load_of(id)
          open     | SELECT unnest(counts) FROM invoice
          open     | SELECT e FROM invoice, jsonb_array_elements(doc) e
          open     | SELECT * FROM route JOIN (VALUES (1), (2)) v (n) USING (n)
          open     | SELECT * FROM route r, LATERAL (SELECT id FROM parcel WHERE route = r.id ORDER BY id LIMIT 1) p
          """)
  void orders(String expected, String sql) {
    Effects effects = schema.effects(Template.of(sql).statement().text());
    assertThat(effects.leavesOrderOpen() ? "open" : "compared").as(sql).isEqualTo(expected);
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
          any order | UPDATE till SET total = total + NEW.toll * NEW.n - coalesce(OLD.toll, 0), n = n + NEW.n / 2;
          one order | UPDATE till SET total = total + NEW.kg;
          one order | UPDATE till SET total = total + NEW.toll * 0.5;
          one order | UPDATE till SET total = total + NEW.toll / 2;
          any order | UPDATE till SET total = total + round(NEW.toll / 2, 2) + NEW.kg::toll + NEW.note::numeric(9, 1);
          one order | UPDATE till SET total = total + NEW.note::numeric;
          one order | UPDATE till SET n = n + NEW.toll;
          one order | UPDATE till SET n = n + price(NEW.n);
          any order | UPDATE till SET n = n + points(NEW.toll), total = total + price(NEW.n);
          one order | UPDATE till SET tens = tens + NEW.n;
          any order | UPDATE till SET free = free + NEW.kg / 3, pay = pay + NEW.pay, wait = wait + NEW.n * interval '0.5 s';
          one order | UPDATE till SET whole = whole + NEW.n * interval '0.5 s';
          one order | UPDATE till SET open = open + int4multirange(int4range(0, NEW.n)) - int4multirange(int4range(0, OLD.n));
          one order | UPDATE till SET total = total + (SELECT rate FROM invoice WHERE id = NEW.id);
          any order | UPDATE till SET total = total + (SELECT sum(price) FROM invoice WHERE n = NEW.id);
          any order | INSERT INTO till (id, total) VALUES (NEW.route, NEW.kg) ON CONFLICT (id) DO UPDATE SET total = till.total + excluded.total;
          any order | DECLARE d numeric; BEGIN IF NEW.n > 0 THEN d := NEW.toll; ELSE d := 0; END IF; UPDATE till SET total = total + d; END;
          one order | DECLARE d numeric := NEW.toll * 1.5; BEGIN UPDATE till SET total = total + d; END;
          one order | DECLARE d numeric := 0; BEGIN FOR i IN 1..2 LOOP UPDATE till SET total = total + d; d := NEW.kg; END LOOP; END;
          any order | DECLARE d numeric(9, 2) := NEW.kg; e parcel.toll%TYPE := NEW.kg; k int := NEW.kg; BEGIN UPDATE till SET total = total + d - e * k; END;
          any order | DECLARE r record; BEGIN SELECT * INTO r FROM invoice WHERE id = NEW.id; UPDATE till SET total = total + r.price; END;
          one order | DECLARE r record; BEGIN SELECT * INTO r FROM invoice WHERE id = NEW.id; UPDATE till SET total = total + r.rate; END;
          one order | INSERT INTO seen_as VALUES (NEW.mail) ON CONFLICT DO NOTHING;
          one order | INSERT INTO seen_as VALUES (NEW.note, 1) ON CONFLICT (mail) DO UPDATE SET n = seen_as.n + 1;
          one order | INSERT INTO weights VALUES (NEW.kg) ON CONFLICT DO NOTHING;
          one order | UPDATE seen_as SET shown = NEW.mail WHERE mail = NEW.mail;
          one order | DELETE FROM seen_as WHERE mail = NEW.mail; INSERT INTO seen_as VALUES (NEW.mail);
          one order | INSERT INTO seen_at VALUES (NEW.due, NEW.due) ON CONFLICT DO NOTHING;
          one order | INSERT INTO tolls VALUES (NEW.toll, NEW.toll) ON CONFLICT DO NOTHING;
          any order | INSERT INTO seen_at VALUES (NEW.due) ON CONFLICT DO NOTHING;
          any order | INSERT INTO seen_as VALUES ('a@b') ON CONFLICT DO NOTHING;
          any order | UPDATE seen_as SET n = n + NEW.n, shown = 'yes' WHERE mail = NEW.mail;
          any order | INSERT INTO weights VALUES (NEW.id) ON CONFLICT DO NOTHING;
          any order | PERFORM credit(NEW.route, NEW.toll);
          one order | PERFORM credit(NEW.route, NEW.kg);
          one order | PERFORM set_config('a.last', NEW.note, true);
          any order | PERFORM set_config('a.fired', 'yes', true);
          """)
  void triggers(String expected, String body) {
    Effects effects = withTrigger(body).effects("UPDATE parcel SET n = 1");
    assertThat(effects.doubts).as(body).isEmpty();
    assertThat(effects.writing.orderMatters ? "one order" : "any order")
        .as(body)
        .isEqualTo(expected);
  }

  /** Each is the body of a trigger. A restore gives its table another OID. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          doubt | DECLARE entry history; BEGIN entry.id := TG_RELID; INSERT INTO history SELECT entry.*; END;
          doubt | DECLARE t oid := TG_RELID; BEGIN INSERT INTO history VALUES (t); END;
          doubt | PERFORM see(TG_RELID);
          doubt | INSERT INTO history (note) VALUES (jsonb_build_object('table', TG_RELID));
          doubt | INSERT INTO history (note) VALUES (TG_RELID);
          doubt | INSERT INTO history (note) VALUES (TG_RELID::text);
          exact | INSERT INTO history (source, note) VALUES (TG_RELID, TG_RELID::regclass::text);
          exact | IF TG_RELID = 'parcel'::regclass THEN DELETE FROM history WHERE source = TG_RELID; END IF;
          """)
  void tableIds(String expected, String body) {
    Effects effects = withTrigger(body).effects("UPDATE parcel SET n = 1 WHERE id = 1");
    assertThat(effects.doubts.isEmpty() ? "exact" : "doubt").as(body).isEqualTo(expected);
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

  private static Schema withTrigger(String body) {
    return with(
        "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s RETURN NULL; END$$"
            .formatted(body),
        "CREATE TRIGGER fire AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION fire()");
  }

  private static Schema with(String... definitions) {
    return Schema.during(catalog, catalog, Stream.of(definitions));
  }
}
