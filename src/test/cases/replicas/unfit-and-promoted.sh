# Only a standby of production is taken for a replica. One that is added during a capture joins it, and one that is promoted leaves a gap.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_replicas.sh"
servers "$LOGICAL"; setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
q "$SERVER" -c 'CREATE DATABASE app'
standby 1
q "$(standby_url 1)" -c "ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'" -c 'SELECT pg_reload_conf()' >/dev/null
pg "$OLD/pg_basebackup" -h 127.0.0.1 -p "$TP" -D "$W/standby2" -R -c fast -N; start_standby 2
refused() {
  r up --production "$DIRECT" --test "$SERVER" --replica "$1" >"$W/up.log" 2>&1
  [ $? = 2 ] && grep -q "$2" "$W/up.log" && [ ! -e "$W/cluster/cluster.toml" ] || fail "up with the replica $1 said: $(tail -1 "$W/up.log")"
}
refused "$DIRECT" 'is no standby'
refused "$(standby_url 2)" 'standby of another cluster'
refused "$(standby_url 1 | sed 's/app$/postgres/')" "must name production's user and database"
stop_standby 2

cluster
start
R1=$(r up --json --replica "$(standby_url 1)" | jq -r '.replicas[0]')
r check --json | jq -e '.problems | any(.what | test("TimeZone")) and all(.blocks | not)' >/dev/null || fail "check does not name the replica's time zone"
q "$GW" -c 'INSERT INTO t VALUES (1)'
await caught_up 1
[ "$(q "$R1" -c 'SELECT count(*) FROM t')" = 1 ] || fail "the added replica's gateway does not serve"
stop
expect consistent
jq -r .report "$W/run.json" | sed 's/html$/json/' | xargs jq -e '.speed.replicas.replay.count == 1' >/dev/null || fail "the report does not give the replica's speed apart"

r capture start d >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
q "$GW" -c 'INSERT INTO t VALUES (3)'; q "$R1" -c 'TABLE t' >/dev/null
pg "$OLD/pg_ctl" -s -w -D "$W/standby1" promote
q "$R1" -c 'INSERT INTO t VALUES (2)' || fail "the promoted replica's client was turned away"
! r capture stop d >"$W/stop.log" 2>&1 && grep -q 'replica was promoted' "$W/stop.log" || fail "the stop said: $(tail -1 "$W/stop.log")"
r capture salvage d saved >"$W/salvage.log" 2>&1 || fail "salvage: $(tail -1 "$W/salvage.log")"
r replay saved --speed max --json 2>/dev/null | jq -e '.mismatches == 0 and .final_state != "different"' >/dev/null || fail "the salvaged capture differs"
r capture start e >"$W/start.log" 2>&1
[ $? = 2 ] && grep -q 'is no standby' "$W/start.log" || fail "a start beside a promoted replica said: $(tail -1 "$W/start.log")"
