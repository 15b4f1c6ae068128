# A full disk costs only time. Once there is room and `adopt` has been run again, each table's last rows are compared.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY, note text); CREATE TABLE van (id int)'
backup; start_without_copy
q "$GW" -c 'CREATE INDEX ON van (id)' -c "INSERT INTO parcel SELECT id, repeat('x', 1000) FROM generate_series(1, 15000) AS id"
stop
recover lsn "$(recover_to lsn)"
pg "$NEW/pg_ctl" -s -D "$W/test" stop
room=$(($(du -sm "$W/test/base" | cut -f1) + 14))
mkdir "$W/small" && mount -t tmpfs -o "size=${room}m,uid=$(id -u postgres),mode=700" tmpfs "$W/small" || fail "set-up: mount"
after_finish() { umount "$W/small"; }
mv "$W/test/base" "$W/small/base" && ln -s "$W/small/base" "$W/test/base"
start_server "$NEW" test "$TP"
trigger r adopt c >"$W/first.log" 2>&1; first=$?
mount -o remount,size=300m "$W/small"
adopt
change -c 'CREATE INDEX ON parcel (length(note))'
expect 'consistent|inconclusive'
reason=$(jq -r .reason "$W/run.json")
[ "$got" = consistent ] && ! grep -qi 'not compared' <<<"$reason" || fail "adopt on a full disk exited $first, and with room the run is $got: ${reason:0:250}"
