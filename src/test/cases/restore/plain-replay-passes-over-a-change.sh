# After `restore` and a change by hand, a replay that would begin from a new copy is refused, and names both ways on.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE rate AS SELECT 1 AS cents; CREATE SEQUENCE s' -c "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'"
capture -c 'INSERT INTO t VALUES (1)' -c 'SELECT fee()'
plain() { restored=; expect "$@"; }
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
plain refused
jq -e '.reason | contains("replay c --no-restore") and contains("reprise restore c")' "$W/run.json" >/dev/null || fail "no way on: $(jq .reason "$W/run.json")"
expect regressions --no-restore
plain consistent
change -c 'ALTER TABLE t SET (fillfactor = 50)'
plain refused
change <<<"SELECT format('ALTER DATABASE %I SET work_mem = 100', current_database()) \gexec"
plain refused
for edit in 'UPDATE rate SET cents = 2' 'DELETE FROM rate' 'ALTER INDEX t_pkey SET (fillfactor = 50)' "SELECT setval('s', 100)" \
  'ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple' 'REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC'; do
  change -c "$edit"
  plain refused
done
change -c 'VACUUM ANALYZE' -c 'CREATE TEMP TABLE look AS TABLE t'
plain consistent
