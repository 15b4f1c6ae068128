# `compare` names what differed between two runs' servers, also for sliced runs, and nothing if nothing did. It shows no secret, and names stay text.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int)'
repeat 10 'INSERT INTO t VALUES (@); SELECT count(*) FROM t' >"$W/work.sql"
capture -f "$W/work.sql"
run() { jq -r .run "$W/run.json"; }
differences() { r compare "$1" "$(run)" --json | jq -r '.changes[] | "\(.what): \(.a) \(.b)"' >"$W/changes" || fail "compare failed"; }
expect consistent; whole=$(run)
expect consistent --slices 2; sliced=$(run)
expect consistent; differences "$whole"
[ ! -s "$W/changes" ] || fail "an unchanged server has: $(cat "$W/changes")"

q "$SERVER" -c "ALTER SYSTEM SET work_mem = '64kB'" -c "ALTER SYSTEM SET primary_conninfo = 'password=sesame'" -c 'SELECT pg_reload_conf()' >/dev/null
expect consistent --slices 2; differences "$sliced"
[ "$(cat "$W/changes")" = 'the setting work_mem: 4MB 64kB' ] || fail "the sliced runs have: $(cat "$W/changes")"

change -c 'CREATE INDEX "<by_n>" ON t (n)' -c 'CREATE EXTENSION tsm_system_rows' -c 'CREATE ROLE shop; ALTER ROLE shop SET jit = off'
expect 'consistent|inconclusive'; differences "$whole"
for wanted in 'the change to .*<by_n>.*: null made' 'the extension tsm_system_rows: null 1.0' 'the setting jit of the role shop: null off' 'the setting work_mem: 4MB 64kB'; do
  grep -q "^$wanted" "$W/changes" || fail "it lacks '$wanted' in: $(cat "$W/changes")"
done
r compare "$whole" "$(run)" | grep -q 'work_mem: 4MB -> 64kB' || fail "the text lacks the setting"
grep -rq --include='*.html' '&lt;by_n&gt;' "$W/cluster/reports/" || fail "the page lacks the index"
