# Right: every write takes effect exactly once in a replay, also one that a cursor WITH HOLD makes as its transaction commits.
# Takes: plain use with row changes: a migration in the window makes a function or view, and a held cursor then reads it.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE orders AS SELECT id FROM generate_series(1, 20) id; CREATE TABLE exported (order_id int)'
make="CREATE FUNCTION export(int) RETURNS int LANGUAGE sql AS 'INSERT INTO exported VALUES (\$1) RETURNING order_id'"
[ -z "${CONTROL:-}" ] || setup -c "$make"
cluster; start
trigger q "$GW" -c "$make"
q "$GW" -c 'DECLARE held CURSOR WITH HOLD FOR SELECT export(id) FROM orders ORDER BY id' -c 'FETCH ALL held' -c 'CLOSE held' -c 'SELECT count(*) FROM exported' >/dev/null
stop
got=$(r replay c --speed max --json 2>"$W/run.log" | jq -r '.verdict // .error')
rows=$(q "$TGW" -c 'SELECT count(*) FROM exported')
[ "$rows" = 20 ] || fail "production has 20 exported rows, and the replay wrote $rows, with the verdict $got"
