# Right: with all three recorders well, one INSERT of 5 MB that the store commits is captured, and the capture is complete.
# Cause: Batch.add weighs each literal at 32 bytes and more, so this statement alone counts as over 64 MiB until it is compressed. StreamWriter.append then drops its commit, which follows at once.
# Takes: plain use: a statement with about 1.6 million short values, as a dump or a bulk loader sends.
. "$CASES_LIB"
store
q "$GW" -c "CREATE TABLE t (id int PRIMARY KEY$(printf ', c%d int' $(seq 15)))" || fail "set-up: the table"
rows=50000
trigger eval rows=100000
"$PY" -c "print('INSERT INTO t VALUES ' + ','.join('(%d,%s)' % (i, ','.join(str(i * j % 100) for j in range(15))) for i in range($rows)))" >"$W/load.sql"
start
q "$GW" -v ON_ERROR_STOP=1 -f "$W/load.sql" || fail "set-up: the insert"
all_running
r capture stop c --json >"$W/stop.log" 2>/dev/null || fail "capture stop: $(jq -r '.error // "a gap: \(.gaps[0].cause)"' "$W/stop.log")"
whole_or_refused 2
