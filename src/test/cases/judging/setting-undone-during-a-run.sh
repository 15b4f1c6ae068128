# Right: a setting or role that someone changes during a run makes it `inconclusive`, even if everything matched.
# Takes: plain use: a setting is under test, and configuration management puts it back during the replay.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY, x float8); INSERT INTO t VALUES (0, 0.1::float8 + 0.2::float8)"
capture < <(repeat 20 'INSERT INTO t VALUES (@)'; echo 'SELECT pg_sleep(3);'; echo 'SELECT x FROM t WHERE id = 0;')
q "$SERVER" -c 'ALTER SYSTEM SET extra_float_digits = 0' -c 'SELECT pg_reload_conf()' >/dev/null
undo() { await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"; q "$SERVER" -c 'ALTER SYSTEM RESET ALL' -c 'SELECT pg_reload_conf()' >/dev/null; }
trigger undo &
SPEED=1 any; wait
[ "$got" != consistent ] || fail "consistent for a setting that was no longer in force when the read that it alters ran"
