# A stretch has a migration that stores what version 18 computes otherwise, and then loses its connection. It goes on from a cut behind
# the migration, which is run again on the way there. Right: `inconclusive`, naming the row, as without the fault. Promises R3, R5.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval, quarter int); INSERT INTO invoice VALUES (1, '-5 months'); CREATE TABLE t (id int PRIMARY KEY)"
# The first sleep lets the run save its marks.
capture < <(echo 'BEGIN; CREATE INDEX ON invoice (quarter); UPDATE invoice SET quarter = extract(quarter FROM late); COMMIT;'
  repeat 5 'INSERT INTO t VALUES (-@)'; echo "SELECT pg_sleep(3); SELECT pg_sleep_for('4 s');"; repeat 40 'INSERT INTO t VALUES (@)')
lose() { await finds "$SERVER" "pg_stat_activity WHERE CASE WHEN wait_event = 'PgSleep' AND query ~ 'sleep_for' THEN pg_terminate_backend(pid) END"; }
trigger lose &
expect inconclusive --from 1 --until 40
grep -q 'public.invoice (id =' "$W/run.json" || fail "the row is not named: $(summary)"
