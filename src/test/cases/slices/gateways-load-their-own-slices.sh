# Right: with several test databases, each one's gateway loads the rows before its cut. It takes a large commit in pieces, whatever its heap.
# Cause: the command loaded every slice's rows, so 32 servers were slower than 8.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' -c 'CREATE TABLE bulk (id int PRIMARY KEY, note text)'
r up --base-port "$PORT" --gateways 1 --agents 1 --planners 1 --production "$DIRECT" --test "$SERVER" --test-databases 2 >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
heap 256 'test.*gateway'
GW=$(r status --json | jq -r .production)
{
  repeat 10 "INSERT INTO t VALUES (@, '')"
  echo "INSERT INTO bulk SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n;"
  repeat 60 "INSERT INTO t VALUES (@, 'new') ON CONFLICT (id) DO UPDATE SET note = 'old' RETURNING note"
} | capture
expect consistent --slices 2
metric() { "$PY" -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())' "$1" | awk -v name="$2" 'index($1, name) == 1 { print int($2); exit }'; }
loaded=0
for url in $(r status --json | jq -r '.nodes[] | select(.role == "gateway" and .side == "test") | .metrics'); do
  loaded=$((loaded + $(metric "$url" reprise_loaded_commits)))
done
# 36 of the 71 commits come before the second slice's cut, the large one too. They also count for the first one's last digests.
[ "$loaded" = 72 ] || fail "the gateways loaded $loaded commits"
