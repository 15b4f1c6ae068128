#!/usr/bin/env bash
# What one-machine and several-machines share. They set `record` first, and work in its parent folder.
: "${record:?}"

as_server() {
  if [ "$(id -u)" = 0 ]; then runuser -u postgres -- "$@"; else "$@"; fi
}

# serve SIDE BIN PORT
# With SERVER_PASSWORD, it listens on SERVER_HOST, and asks for that password.
# SIDE in SERVER_SETTINGS stands for its name. The sides test and test-N share a log.
serve() {
  local settings="-p $3 -k '' -c max_connections=300 -c max_prepared_transactions=4 -c deadlock_timeout=50ms"
  settings+=" -c log_line_prefix='%p ' ${SERVER_SETTINGS:-}"
  settings=${settings//SIDE/$1}
  local log=$record/${1%-*}.log
  [[ $1 != test* ]] || settings+=" -c log_statement=all -c log_duration=on"
  [ -z "${SERVER_PASSWORD:-}" ] || settings+=" -c listen_addresses=${SERVER_HOST:?}"
  [ -f "$log" ] || install -m 600 -o "$(as_server id -un)" /dev/null "$log"
  if [ ! -d "$1" ]; then
    install -d -o "$(as_server id -un)" "$1"
    as_server "$2/initdb" -A trust -U postgres -D "$1/data" >/dev/null
    if [ -n "${SERVER_PASSWORD:-}" ]; then
      echo "ALTER ROLE postgres PASSWORD '$SERVER_PASSWORD'" | as_server "$2/postgres" --single -D "$1/data" >/dev/null
      echo "host all all all scram-sha-256" >"$1/data/pg_hba.conf"
    fi
  fi
  as_server "$2/pg_ctl" -D "$1/data" -l "$log" start -o "$settings" >/dev/null
  stops+=("as_server $2/pg_ctl -D $1/data stop -m immediate")
}

# serve_standby BIN PRIMARY_PORT PORT
serve_standby() {
  if [ ! -d standby ]; then
    install -d -o "$(as_server id -un)" standby
    as_server "$1/pg_basebackup" -h 127.0.0.1 -p "$2" -U postgres -D standby/data -R -c fast
  fi
  serve standby "$1" "$3"
}

stop_all() {
  for stop in "${stops[@]}"; do $stop >/dev/null; done
}

stops=()
trap stop_all EXIT

# start_nodes OPTION...
start_nodes() {
  local lost=()
  for node in ${LOSE_DISKS:-}; do lost+=(--lose-disk "$node"); done
  "$(dirname "${BASH_SOURCE[0]}")/check" nodes "$@" "${lost[@]}" &
  stops+=("kill $!")
}
