# Right: with several hosts in production's URL, clients reach the primary and never a standby. A capture that spans a failover has a gap, and the next one is whole.
. "$CASES_LIB"
SP=$((PORT + 92)) STANDBY=${DIRECT/$PP/$((PORT + 92))}
BOTH="postgresql://postgres@127.0.0.1:$SP,127.0.0.1:$PP/app?target_session_attrs=read-write"
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/standby" -m immediate stop; }
reaches() { [ "$(q "$GW" -c 'SHOW port' 2>/dev/null)" = "$1" ]; }
is_turned_away() { q "$GW" -c 'SELECT 1' 2>&1 | grep -q "no host is the primary.*$1"; }
servers '-c wal_level=logical'
setup -c 'CREATE TABLE t (k serial PRIMARY KEY)'
pg "$OLD/pg_basebackup" -d "$DIRECT" -D "$W/standby" -R -N -c fast || fail "set-up: the standby"
start_server "$OLD" standby "$SP" '-c wal_level=logical'

r up --production "$DIRECT" --test "$BOTH" 2>&1 | grep -q 'only production' || fail "a test URL may have several hosts"
r up --production "${BOTH/read-write/standby}" --test "$SERVER" 2>&1 | grep -q 'primary or read-write' || fail "a URL may ask for a standby"
first_up --production "$BOTH" --test "$SERVER"
reaches "$PP" || fail "a client does not reach the primary, which is the second host"

r capture start spanning >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
q "$GW" -c 'INSERT INTO t DEFAULT VALUES'
await finds "$STANDBY" t
pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop
eventually is_turned_away "$SP is read-only" || fail "clients are not turned away while there is no primary"
pg touch "$W/production/standby.signal"
start_server "$OLD" production "$PP" '-c wal_level=logical'
eventually is_turned_away "$PP is read-only" || fail "clients reach the old primary, which is a standby now"
pg "$OLD/pg_ctl" -s -w -D "$W/standby" promote
eventually reaches "$SP" && q "$GW" -c 'INSERT INTO t DEFAULT VALUES' || fail "clients do not find the promoted standby"
r capture stop spanning --json >"$W/spanning.json" 2>"$W/spanning.log"
[ $? = 3 ] && jq -e '.gaps[] | select(.cause | test("restarted or replaced"))' "$W/spanning.json" >/dev/null ||
  fail "the capture across the failover: $(cat "$W/spanning.json")"

capture -c 'INSERT INTO t DEFAULT VALUES' -c 'SELECT count(*) FROM t'
expect consistent

# The gateway's own login fails from here on, and its clients' do not.
q "$STANDBY" -c 'CREATE USER client'
{ echo 'host all postgres 127.0.0.1/32 reject'; echo 'host all all 127.0.0.1/32 trust'; } >"$W/standby/pg_hba.conf"
pg "$OLD/pg_ctl" -s -D "$W/standby" reload
await eval '! answers "$STANDBY"'
sleep 0.5 # The gateway's last answer expires.
answers "${GW/postgres@/client@}" || fail "a client is turned away because the gateway cannot log in"
