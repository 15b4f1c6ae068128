# Class: LOSS
# Right: a complete capture holds every request of its window. Promises B1, C1; stamps.md leaves failed requests out only for a gateway that never reaches the store.
# Takes: plain use: an abort, a new start, and a gateway whose next requests fail early, as writes in a read-only session or cancelled statements do.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: the table"
r capture start earlier >/dev/null 2>&1 || fail "set-up: the first start"
q "$GW" -c 'SELECT * FROM t'
ending=stop
trigger eval ending=abort
r capture $ending earlier >/dev/null 2>&1 || fail "set-up: the $ending"
start
{ echo 'SET default_transaction_read_only = on;'; repeat 100 'INSERT INTO t VALUES (@)'; echo 'SELECT * FROM t;'; } | q "$GW" 2>"$W/errors"
[ "$(grep -c 'read-only' "$W/errors")" = 100 ] || fail "set-up: the writes were not refused"
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 101
