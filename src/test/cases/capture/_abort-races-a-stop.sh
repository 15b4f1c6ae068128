# Twenty races of an abort with a stop, at delays of 0 to 0.38 s. It is read after CASES_LIB.
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)'
for round in $(seq 20); do
  r capture start "c$round" >/dev/null 2>&1 || fail "set-up: capture start"
  q "$GW" -c "INSERT INTO t VALUES ($round)"
  r capture stop "c$round" >/dev/null 2>&1 &
  stopping=$!
  sleep "0.$(printf %02d $((round % 20 * 2)))"
  [ -z "${CONTROL:-}" ] || sleep 2
  r capture abort "c$round" >/dev/null 2>&1
  ! wait $stopping || r capture show "c$round" >/dev/null 2>&1 || fail "in round $round the stop exited 0, and the capture is gone"
done
