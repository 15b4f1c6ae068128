# A clone from inside the window that already has a migration is refused, or replays with no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"; . "${CASES_LIB%/*}/_verdicts.sh"
archiving_servers
setup -c 'CREATE DOMAIN grams AS int CONSTRAINT light CHECK (VALUE < 100); CREATE TABLE t (id int PRIMARY KEY, weight grams)'
backup; start_without_copy
q "$GW" -c 'INSERT INTO t VALUES (1, 500)' -c 'TABLE t' >/dev/null 2>&1
early=$(now)
q "$GW" -c 'ALTER DOMAIN grams DROP CONSTRAINT light'
late=$(now)
q "$GW" -c 'INSERT INTO t VALUES (2, 500)' -c 'TABLE t' >/dev/null
stop
recover lsn "$(when "$late" "$early")"
r adopt c >"$W/adopt.log" 2>&1 || { [ $? = 3 ] && [ -z "${CONTROL:-}" ] && { tail -1 "$W/adopt.log"; exit 0; }; fail "set-up: $(tail -1 "$W/adopt.log")"; }
unchanged
