# Right: `--exclude` leaves out a client's reads and nobody else's, even on a session that a pooler shares. Its writes count, and the verdict names what was left out.
. "$CASES_LIB"
as() { PGAPPNAME=$2 q "${GW/postgres@/$1@}" "${@:3}" >/dev/null || fail "set-up: a client failed"; }
has() { jq -e "$1" "$W/run.json" >/dev/null || { findings; fail "not so: $1, in $(jq -c '{requests, excluded, exclusions}' "$W/run.json")"; }; }
alter() { change -c 'CREATE OR REPLACE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1 || 1'; }
servers '-c wal_level=logical'
setup -c 'CREATE TABLE t (k int PRIMARY KEY, v text)' -c "INSERT INTO t VALUES (1, 'a')" -c 'CREATE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1'
setup -c 'CREATE USER monitor' -c 'GRANT ALL ON t TO monitor'
q "$SERVER" -c 'CREATE USER monitor'
cluster
start
as monitor exporter -c 'SELECT label(v) AS lone FROM t' -c "INSERT INTO t VALUES (2, 'b')" -c 'BEGIN' -c 'SELECT label(v) FROM t' -c 'COMMIT'
as postgres shop -c "SET application_name = 'exporter'" -c 'SELECT label(v) FROM t' -c "SET application_name = 'shop'" -c 'SELECT label(v) AS shop FROM t'
as postgres other -c 'SELECT count(*) FROM t'
stop

r replay c --exclude monitor >/dev/null 2>&1
[ $? = 2 ] || fail "it takes an exclusion that is neither a user nor an application"
q "$SERVER" -c "ALTER SYSTEM SET log_statement = 'all'" -c 'SELECT pg_reload_conf()' >/dev/null
alter
expect regressions --exclude application=exporter
has '.excluded == 3 and .mismatches == 1 and .exclusions == ["application=exporter"] and .final_state == "equal"'
r mismatches "$(jq -r .run "$W/run.json")" | grep -q 'AS shop' || fail "the mismatch is not the shop's"
grep -q 'AS shop' "$W/test.log" && ! grep -q 'AS lone' "$W/test.log" || fail "an excluded lone read was sent"

alter
r replay c --no-restore --speed max --exclude user=monitor --exclude application=exporter --exclude application=shop --until 2 >/dev/null 2>&1
restored=
r replay c --resume >"$W/run.txt" 2>&1 || fail "the resumed run: $(tail -3 "$W/run.txt")"
grep -q '^CONSISTENT.*4 reads .*user=monitor, application=exporter, application=shop' "$W/run.txt" || fail "the verdict does not name what was left out: $(tail -3 "$W/run.txt")"

expect consistent --exclude user=postgres --slices 2
has '.excluded == 3 and .reads_compared == 4' # The two SETs count as reads.
