# Half of a statement's calls take a slow path, and a change makes that path a fifth longer. `compare` must list the statement as slower. CONTROL=1 makes it five times as long.
# Cause: the rule takes a change of that size for the noise of PostgreSQL's runs.
# Cores: 4, exclusive
. "$CASES_LIB"
work() { echo "CREATE OR REPLACE FUNCTION work(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..(n % 2) * $1 LOOP n := n + 0; END LOOP; RETURN n; END'"; }
servers; setup -c "$(work 10000)" -c 'CREATE TABLE t AS SELECT generate_series(1, 1000) AS id'
repeat 1000 'SELECT work(@); SELECT id FROM t WHERE id = @; SELECT count(*) FROM t WHERE id < @' >"$W/load.sql"
capture -f "$W/load.sql"
expect consistent; expect consistent; before=$(jq -r .run "$W/run.json")
loops=12000; [ -z "${CONTROL:-}" ] || loops=50000
change -c "$(work $loops)"; expect consistent
r compare "$before" "$(jq -r .run "$W/run.json")" --json >"$W/compare.json"
jq -e '.slower | any(.statement | test("work"))' "$W/compare.json" >/dev/null || fail "compare does not list the statement as slower"
