# Right: `--slices auto` ends, and gives `regressions` for a changed setting.
# Takes: plain use: a difference that shows in most slices, and more slices at once than the command has workers, which is one for each core and at least 8.
. "$CASES_LIB"
before_start() { printf '%s\n' 'max_parallel_workers = 16' 'max_connections = 400' 'transform_null_equals = on' >>"$W/test/postgresql.conf"; }
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
repeat 4200 'INSERT INTO t VALUES (@); SELECT id = NULL AND id % 50 = 0 FROM t WHERE id = @' >"$W/load.sql"
capture -f "$W/load.sql"
# The command runs on a smaller machine than the test server.
cores=32
trigger eval cores=4
REPRISE_JAVA_OPTIONS=-XX:ActiveProcessorCount=$cores timeout -s KILL 170 "$REPRISE" replay c --slices auto --speed max --json >"$W/run.json" 2>"$W/run.log"
case $? in
  1) ;;
  137) fail "the replay hung, and its last $(grep '^replay' "$W/run.log" | uniq -c | tail -1 | sed -E 's/^ *([0-9]+) /\1 lines of progress all say: /')" ;;
  *) fail "expected regressions, got $(jq -r '"\(.verdict): \(.reason)"' "$W/run.json")" ;;
esac 2>/dev/null
