# Right: a failing disk of the test server ends a run as `inconclusive`.
# Takes: an ordinary fault: a disk of the test server fails, and the kernel makes it read-only. Here it is the one for temporary files.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m bash "$0"
. "$CASES_LIB"
servers
scratch=$W/test/base/pgsql_tmp
mkdir "$scratch" && mount -t tmpfs -o "size=200m,uid=$(id -u postgres),mode=700" tmpfs "$scratch" || fail "set-up: mount"
after_finish() { umount "$scratch"; }
setup -c 'CREATE TABLE t AS SELECT md5(g::text) AS name FROM generate_series(1, 200000) g'
capture -c 'SELECT count(DISTINCT name) FROM t'
trigger mount -o remount,ro "$scratch"
(expect 'consistent|inconclusive') >"$W/seen" ||
  fail "$(cat "$W/seen") on an unchanged server: $(r mismatches "$(jq -r .run "$W/run.json")" | jq -r '.actual | "\(.sql_state) \(.message)"')"
