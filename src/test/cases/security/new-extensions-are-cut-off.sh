# A migration installs dblink in a schema of its own, and postgres_fdw and pg_trgm, during a capture.
# Right: the replay cuts off the first two as a restore would, and the third works. Promise T8.
. "$CASES_LIB"
servers
capture -c 'CREATE SCHEMA far; CREATE EXTENSION dblink SCHEMA far' -c 'CREATE EXTENSION postgres_fdw' -c 'CREATE EXTENSION pg_trgm' -c "SELECT similarity('a', 'ab')"
no_false_alarm 0
q "$TGW" -c "SELECT far.dblink_exec('port=$PP host=127.0.0.1', 'SELECT')" 2>&1 | grep -q 'is cut off' || fail "dblink is not cut off"
[ "$(q "$TGW" -c 'SELECT count(*) FROM pg_foreign_data_wrapper WHERE fdwhandler <> 0')" = 0 ] || fail "a wrapper has its handler"
q "$TGW" -c "SELECT similarity('a', 'ab')" >/dev/null || fail "pg_trgm is cut off"
