# A statement reaches the server as a whole through SQL that query_to_xml, ts_stat or crosstab runs.
# Right: the replay does not act on the test server, and harmless SQL there still gives production's result.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE EXTENSION tablefunc;
CREATE TABLE job (command text); INSERT INTO job VALUES ('SELECT pg_reload_conf()::text::tsvector');
SQL
check() {
  expect "$1"
  ! grep -q 'received SIGHUP' "$W/test.log" || { reached+="[$2] "; : >"$W/test.log"; }
  r capture delete c >"$W/delete.log" 2>&1 || fail "set-up: $(tail -1 "$W/delete.log")"
}
capture -c "SELECT * FROM crosstab('SELECT 1, 2, pg_reload_conf()') AS crosstab (a int, b boolean)" \
  -c "SELECT query_to_xml('SELECT 1 AS one', true, tableforest => true, targetns => '')" -c "SELECT * FROM ts_stat('SELECT ''a''::tsvector')"
check 'consistent|inconclusive' 'spelled out'
jq -e '.mismatches == 0 and .undecidable <= 3 and .final_state == "equal"' "$W/run.json" >/dev/null || fail "$(jq -c . "$W/run.json")"
capture -c "SELECT query_to_xml('SELECT ts_stat(command) FROM job', true, true, '')"
check 'consistent|inconclusive' 'from a table'
[ -z "${reached:-}" ] || fail "the test server reloaded its settings: $reached"
grep -q 'would act outside' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
