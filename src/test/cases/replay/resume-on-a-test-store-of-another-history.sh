# A run starts over on a test store that was put back. The store is then put back again, from a later backup of the history that the run has left.
# That has the run's name, and a timestamp past the checkpoint's.
# Right: `--resume` starts over again. Promises B3, B8, R2, R12, R15.
. "$CASES_LIB"
store
nodes=$(dirname "$(node test-store-1 dir)")
restart() { r down >/dev/null 2>&1; "$@"; r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
back_up() { mkdir "$W/$1" && cp -a "$nodes"/test-store-? "$W/$1"; }
put_back() { rm -rf "$nodes"/test-store-? && cp -a "$W/$1"/* "$nodes"; }
swap() { back_up late; put_back early; }
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
repeat 300 'INSERT INTO t VALUES (@); SELECT count(*) FROM t' | capture
restart back_up early
{ echo 'CREATE TABLE ballast (id int PRIMARY KEY);'; repeat 500 'INSERT INTO ballast VALUES (@)'; } | q "$TGW" -v ON_ERROR_STOP=1 || fail "set-up: no commits on the test store"
expect inconclusive --until 100
restart swap
expect inconclusive --resume --until 400
restart trigger put_back late
expect consistent --resume
