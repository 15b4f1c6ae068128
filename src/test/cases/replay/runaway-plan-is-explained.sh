# The new server has less work_mem, so NOT IN loses its hash and would take minutes. The run cancels it and goes on, and compare shows both plans.
. "$CASES_LIB"
servers '-c work_mem=64MB'; q "$SERVER" -c "ALTER SYSTEM SET work_mem = '64MB'" -c 'SELECT pg_reload_conf()' >/dev/null
setup -c 'CREATE TABLE parcel AS SELECT g AS id FROM generate_series(1, 100000) g' \
  -c 'CREATE TABLE delivery AS SELECT id AS parcel FROM parcel WHERE id % 1000 > 0' -c 'VACUUM ANALYZE'
capture -c "SET statement_timeout = '3s'" -c 'SELECT count(*) AS undelivered FROM parcel WHERE id NOT IN (SELECT parcel FROM delivery)' -c 'SELECT count(*) FROM parcel'
expect consistent --label before
q "$SERVER" -c "ALTER SYSTEM SET work_mem = '64kB'" -c 'ALTER SYSTEM SET hash_mem_multiplier = 1' -c 'SELECT pg_reload_conf()' >/dev/null
expect inconclusive --label after
jq -e '.undecidable == 1 and .final_state == "equal" and (.reason | test("stmt-.*far past"))' "$W/run.json" >/dev/null || fail "the run did not go on, or names no statement"
r compare before after --json >"$W/compare.json"
jq -e '.slower | any((.statement | test("undelivered")) and .plan_changed)' "$W/compare.json" >/dev/null || fail "compare does not show the regression, or its plan"
