# Production has no room to export a snapshot. Right: the start's error names the full disk.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
cluster
folder=$W/production/pg_snapshots
mount -t tmpfs -o "size=64k,uid=$(id -u postgres),mode=700" tmpfs "$folder" || fail "set-up: no mount"
after_finish() { umount "$folder"; }
trigger dd if=/dev/zero of="$folder/filler" bs=4k 2>/dev/null
[ -z "${CONTROL:-}" ] || { start; exit 0; }
! r capture start c >"$W/start.log" 2>&1 || fail "set-up: the start found room"
grep -qi 'space\|disk' "$W/start.log" || fail "the start does not name the full disk: $(tail -1 "$W/start.log")"
