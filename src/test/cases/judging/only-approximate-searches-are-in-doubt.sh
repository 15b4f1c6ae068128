# Searches reach an IVFFlat index through a view, a routine, a subquery and a write. Other queries compute distances that no index serves.
# Right: no regression on an unchanged server, and each of the others is a mismatch once its operator gives other distances.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
extended; servers; setup <<'SQL'
CREATE EXTENSION vector;
CREATE TABLE leaflet (id int PRIMARY KEY, gist vector(16)); CREATE TABLE pick (id int);
INSERT INTO leaflet SELECT g, (SELECT array_agg(random() - 0.5) FROM generate_series(g + 1, g + 16))::vector FROM generate_series(1, 4000) g;
CREATE TABLE plain AS TABLE leaflet;
CREATE INDEX ON leaflet USING ivfflat (gist vector_l2_ops);
CREATE VIEW ranked AS SELECT id, gist <-> array_fill(0.1, '{16}')::vector AS distance FROM leaflet;
CREATE FUNCTION near(wanted vector) RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM leaflet ORDER BY gist <-> wanted LIMIT 90';
VACUUM ANALYZE;
SQL
capture -v "v='[$(seq -s, 16)]'" <<'SQL'
SET enable_seqscan = off;
SELECT id FROM ranked ORDER BY distance LIMIT 90;
SELECT near(:v);
SELECT id, gist <-> :v FROM leaflet ORDER BY 2;
SELECT id FROM leaflet ORDER BY gist OPERATOR(public.<->) :v, id LIMIT 90;
SELECT sum(id) FROM (SELECT id FROM leaflet ORDER BY gist <-> :v, id LIMIT 90) AS nearest;
SET enable_seqscan = on;
SET search_path = other, public;
SELECT gist <-> :v FROM leaflet WHERE id = 1;
SELECT count(*) FROM leaflet WHERE gist <-> :v < 39;
SELECT gist <-> :v FROM plain ORDER BY 1, id;
SET search_path = public;
INSERT INTO pick SELECT id FROM leaflet ORDER BY gist <-> :v, id LIMIT 9;
SQL
no_false_alarm 6
change -c 'CREATE SCHEMA other; CREATE OPERATOR other.<-> (LEFTARG = vector, RIGHTARG = vector, FUNCTION = l1_distance)'
expect regressions
jq -e '.mismatches == 3' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") of 3 exact queries are mismatches"
