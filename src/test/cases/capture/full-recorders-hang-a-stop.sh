# Class: CRASH
# Right: without two recorders a capture command exits 4 after 15 s, names the awaited one, and can be run again (C9).
# Takes: an ordinary fault: the recorders' disks hold the raw streams, and have no room for the ordered copy that a stop writes.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE label (image text)'
first_up --production "$DIRECT" --test "$SERVER"; r down >/dev/null 2>&1
disks=("$W"/cluster/nodes/recorder-?)
make_room() { for disk in "${disks[@]}"; do mount -o remount,size=100m "$disk"; done; }
before_finish() { make_room; r capture abort c >/dev/null; }
after_finish() { umount "${disks[@]}"; }
for disk in "${disks[@]}"; do
  mv "$disk" "$W/moved"; mkdir "$disk"; mount -t tmpfs -o size=100m,mode=700 tmpfs "$disk" || fail "set-up: mount"
  cp -a "$W/moved/." "$disk"; rm -r "$W/moved"
done
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
start
head -c 12000000 /dev/urandom | base64 -w 40000 | sed "s/.*/INSERT INTO label VALUES ('&');/" | q "$GW"
is_stored() { [ "$(du -sm "$1" | cut -f1)" -ge 12 ]; }
for disk in "${disks[@]}"; do await is_stored "$disk"; trigger mount -o remount,size=17m "$disk"; done
timeout 75 "$REPRISE" capture stop c >"$W/first.log" 2>&1
[ $? != 124 ] || grep -q recorder- "$W/first.log" || fail "the stop had not ended after 75 s, and named no recorder: $(tail -1 "$W/first.log")"
make_room; stop; whole_or_refused 400
