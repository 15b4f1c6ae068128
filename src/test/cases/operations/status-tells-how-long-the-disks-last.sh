# While a capture records, `status` shows its rate, its bytes so far, and how long the recorders' disks will last.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int)'
cluster
start
tells() {
  repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
  r status --json | jq -e '.recording | .requests_per_second > 0 and .bytes > 0 and .disk_bytes_per_second > 0 and .disk_free_bytes > 0
    and .disk_seconds_left == (.disk_free_bytes / .disk_bytes_per_second | floor)' >/dev/null
}
await tells
r status >"$W/status"
grep -q 'requests a second' "$W/status" && grep -q 'MB free' "$W/status" || fail "status said: $(tail -3 "$W/status")"
