# Right: overwriting a row that differs from production's is `regressions`, and wrong rows in a lost database give at best `inconclusive`.
# Takes: an ordinary fault: one restart of the test server, long after a job past the gateways has overwritten the wrong row.
. "$CASES_LIB"
NEW=$P18
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE outbox (id int PRIMARY KEY, body text); CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
q "$GW" -c "INSERT INTO outbox VALUES (1, (10.0 ^ -18)::text)"
q "$DIRECT" -c "DELETE FROM outbox"
repeat 40 'INSERT INTO t VALUES (@)' | q "$GW"
stop
r replay c --speed max --until 50 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
restart() { pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop; start_server "$NEW" test "$TP"; }
trigger restart
(expect 'regressions|inconclusive' --resume) >"$W/seen" || fail "$(cat "$W/seen"), although PostgreSQL 18 wrote another row than 15"
jq -c '{verdict, reason}' "$W/run.json"
