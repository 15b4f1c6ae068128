# Right: a write that a client's FETCH makes is replayed once, and an unchanged server gives no mismatch. A gap would be honest too.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE orders AS SELECT id FROM generate_series(1, 20) id;
CREATE TABLE exported (order_id int);
CREATE FUNCTION export(int) RETURNS int LANGUAGE sql AS 'INSERT INTO exported VALUES ($1) RETURNING order_id';
SQL
read='SELECT export(id) FROM orders ORDER BY id;'
trigger declare -g read="DECLARE c CURSOR FOR $read FETCH ALL c; CLOSE c;"
cluster; start
q "$GW" -v ON_ERROR_STOP=1 >/dev/null <<<"BEGIN; $read COMMIT; SELECT count(*) FROM exported;" || fail "set-up: the client failed"
r capture stop c >"$W/stop.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/stop.log")" ;; esac
expect 'consistent|inconclusive|regressions'
[ "$got" = regressions ] || [ "$(jq -r .final_state "$W/run.json")" != equal ] || exit 0
fail "$got on an unchanged server: production has $(q "$DIRECT" -c 'SELECT count(*) FROM exported') exported rows, and the replay wrote $(q "$TGW" -c 'SELECT count(*) FROM exported')"
