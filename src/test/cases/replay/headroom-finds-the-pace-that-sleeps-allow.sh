# After a quiet start, one session does nothing but sleep in the server, so no replay can be much faster than production.
# Right: `headroom` takes a stretch of the sleeps, and every pace that it calls kept leaves them their time.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
capture < <(echo 'SELECT pg_sleep(4);'; repeat 60 'SELECT pg_sleep(0.05)')
r headroom c --seconds 2 --json >"$W/headroom.json" 2>"$W/headroom.log" || fail "headroom: $(cat "$W/headroom.json")"
holds() { jq -e "$1" "$W/headroom.json" >/dev/null || fail "not so: $1 in $(cat "$W/headroom.json")"; }
holds '.stretch.from > 2'
holds '.speed == ([.trials[] | select(.kept_up).speed] | max)'
# Nine tenths of the sleeps must fit in the stretch's 2 s at that speed, with 0.1 s to spare.
sleeps=$(r report "$(jq -r '.trials[0].run' "$W/headroom.json")" --json | jq .requests)
holds "(0.9 * $sleeps - 2) * 0.05 < 2 / .speed + 0.1"
holds '.limit != "pace" or all(.trials[]; .kept_up or .speed == 0)'
grep -q 'class="load"' "$(jq -r .report "$W/headroom.json")" || fail "the page has no chart"
