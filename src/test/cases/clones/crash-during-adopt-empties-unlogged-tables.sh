# A fault may cost time, and never a right answer. After `adopt` is run again the clone has its unlogged rows, or is refused there.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup; start_without_copy
work
q "$GW" -c 'INSERT INTO queue SELECT generate_series(100001, 150000)'
stop
recover lsn "$(recover_to lsn)"
r adopt c >"$W/first.log" 2>&1 &
first=$!
if [ -z "${CONTROL:-}" ]; then
  q "$SERVER" -c "SET statement_timeout = '100s'" -c "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_database WHERE datname ~ ''^reprise_rehearsal'') LOOP PERFORM pg_sleep(0.005); END LOOP; END'" || fail "set-up: adopt made no copy"
  pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop
  ! wait "$first" || fail "set-up: the crash came too late"
  start_server "$NEW" test "$TP"
fi
wait "$first"
r adopt c >"$W/adopt.log" 2>&1 || { [ $? = 3 ] && exit 0; fail "adopt: $(tail -1 "$W/adopt.log")"; }
expect 'consistent|inconclusive|regressions|refused'
[ "$got" = consistent ] || fail "the second adopt succeeded, and the replay says $got: $(jq -r .reason "$W/run.json" | cut -c1-150)"
