# A replay is stopped half way, and the test store's folders are backed up. It goes on, stops again, and the three folders are put back by the guide.
# `--resume` then skips the commits between the two stops, and reports regressions on a store that has no bug.
# Right: it starts over, or is inconclusive. Promises B3, B8, R2, R12, R15.
# Cause: Ledger.beginAttempt checks only that the store's last run has this name, not that the store has come as far as the run's checkpoint.
. "$CASES_LIB"
store
nodes=$(dirname "$(node test-store-1 dir)")
restart() { r down >/dev/null 2>&1; "$@"; r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
back_up() { mkdir "$W/backup" && cp -a "$nodes"/test-store-? "$W/backup"; }
put_back() { rm -rf "$nodes"/test-store-? && cp -a "$W"/backup/* "$nodes"; }
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
repeat 300 'INSERT INTO t VALUES (@); SELECT count(*) FROM t' | capture
expect inconclusive --until 100
restart back_up
expect inconclusive --resume --until 400
restart trigger put_back
expect 'consistent|inconclusive' --resume
