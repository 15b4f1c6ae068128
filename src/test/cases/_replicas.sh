# Standbys of production, for the cases in replicas/. Read it after lib.sh.
# Cluster: cold
LOGICAL='-c wal_level=logical -c max_slot_wal_keep_size=2GB'
standby_url() { echo "postgresql://postgres@127.0.0.1:$((PORT + 91 + $1))/app"; }

# standby N [SERVER'S OPTIONS]: makes and starts one.
standby() {
  pg "$OLD/pg_basebackup" -h 127.0.0.1 -p "$PP" -D "$W/standby$1" -R -c fast -N || fail "set-up: no standby"
  start_standby "$@"
}
start_standby() { start_server "$OLD" "standby$1" $((PORT + 91 + $1)) "${2:-}"; }
stop_standby() { pg "$OLD/pg_ctl" -s -D "$W/standby$1" -m immediate stop; }
before_finish() { for folder in "$W"/standby?; do stop_standby "${folder: -1}"; done; }

# with_replicas N...: starts Reprise, and sets GW and TGW, and R1 and R2 to the replicas' gateways.
with_replicas() {
  local options=() number
  for number; do options+=(--replica "$(standby_url "$number")"); done
  first_up --production "$DIRECT" --test "$SERVER" "${options[@]}"
  { read -r R1; read -r R2; } < <(jq -r '.replicas[]' "$W/first-up.json"; echo)
}

# caught_up N: whether it has replayed all that production has committed.
caught_up() { [ "$(q "$(standby_url "$1")" -c "SELECT pg_last_wal_replay_lsn() >= '$(q "$DIRECT" -c 'SELECT pg_current_wal_flush_lsn()')'")" = t ]; }
