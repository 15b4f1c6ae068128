# Half of a statement's calls take a slow path, and a change makes that path a fifth longer. `compare` must list the statement as slower.
# The path sleeps, so that a busy machine cannot hide that. `bench/compare postgres --half` counts how often one that computes is found.
# Cores: 4, exclusive
. "$CASES_LIB"
work() { echo "CREATE OR REPLACE FUNCTION work(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(n % 2 * $1); RETURN n; END'"; }
servers; setup -c "$(work 0.030)" -c 'CREATE TABLE t AS SELECT generate_series(1, 1000) AS id'
repeat 400 'SELECT work(@); SELECT id FROM t WHERE id = @; SELECT count(*) FROM t WHERE id < @' >"$W/load.sql"
capture -f "$W/load.sql"
SPEED=1
expect consistent --label before
change -c "$(work 0.036)"; expect consistent --label after
r compare before after --noise 0 --json >"$W/compare.json"
jq -c '.slower[], .maybe_slower[] | [.statement, .measure, .ratio, .noise_ratio]' "$W/compare.json"
jq -e '.slower | any(.statement | test("work"))' "$W/compare.json" >/dev/null || fail "compare does not list the statement as slower"
