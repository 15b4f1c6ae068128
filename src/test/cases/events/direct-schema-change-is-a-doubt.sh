# A job that bypasses the gateways changes a definition. That is a doubt where the WAL cannot be read, so the right to read it must not make it a gap. A temporary table is neither.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate VALUES (1)' -c 'CREATE FUNCTION fee() RETURNS int LANGUAGE sql RETURN 1'
cluster
doubt_after() {
  r capture delete c >/dev/null 2>&1; start; setup -c "$1"; q "$GW" -c 'SELECT *, fee() FROM rate' >/dev/null; setup -c "${2:-SELECT}"; stop
  doubt=$(r capture show c --json | jq -r .doubt)
}
doubt_after 'CREATE TEMP TABLE notes (id serial PRIMARY KEY, body text); CREATE INDEX ON rate (id)'
[ "$doubt" = null ] || fail "a temporary table gave: $doubt"
doubt_after 'CREATE FUNCTION brief() RETURNS int LANGUAGE sql RETURN 2' 'DROP FUNCTION brief'
[[ $doubt = *'beyond its tables'* ]] || fail "a function that came and went gave: $doubt"
doubt_after 'ALTER TABLE rate ADD more int'
[[ $doubt = *public.rate* ]] || fail "a new column gave: $doubt"
expect inconclusive
