# Production crashes twice behind a pooler. The first time the gateway stands still until that part of the WAL has been recycled, and a session
# outlives the crash. Right: the salvage ends before it, and an unchanged server gives no regression. Promise B3. With CONTROL=1 the WAL stays.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_salvage.sh"; . "${CASES_LIB%/*}/_pooler.sh"
restart() { pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop; start_server "$OLD" production "$PP"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY); INSERT INTO cache VALUES (1)' \
  -c 'GRANT ALL ON t, t_id_seq, cache TO clerk'
pooler '[users]' 'clerk = pool_mode=transaction'
echo '"clerk" ""' >>"$W/users"; q "${POOLER%/*}/pgbouncer" -c RELOAD -c 'SET server_login_retry = 0'
cluster "$POOLER"
gateway=$(node production-gateway-1 pid)
before_finish() { kill -CONT "$gateway"; kill -KILL "$(cat "$W/pooler.pid")"; }
start_g
coproc q "${GW/postgres@/clerk@}" -v ON_ERROR_STOP=1
answered() { read -r -t 60 <&"${COPROC[0]}" || fail "set-up: the client"; }
repeat 10 'INSERT INTO t (n) VALUES (@); SELECT count(*) FROM cache' >&"${COPROC[1]}"
for _ in $(seq 10); do answered; done
await confirmed 20
recorder=$(node recorder-1 dir)
wal_parts() { grep -rao --include='*durable*' 'trail/[0-9a-f]*' "$recorder" | sort -u | wc -l; }
has_read_the_wal() { setup -c "SELECT pg_logical_emit_message(false, '', '')" && [ "$(wal_parts)" -ge "$1" ]; }
await has_read_the_wal $(($(wal_parts) + 2))
kill -STOP "$gateway"
restart
for _ in 1 2 3; do trigger setup -c 'SELECT pg_switch_wal()' -c CHECKPOINT; done
kill -CONT "$gateway"
await answers "$POOLER"
q "$GW" -c 'SELECT count(*) FROM cache' >/dev/null
echo "BEGIN; COMMIT; SHOW work_mem;" >&"${COPROC[1]}"; answered
sleep 2 # Two crashes within a second are a known issue of their own.
restart
await answers "$POOLER"
stop_g production_lost
salvage
expect consistent
holds run '.reads >= 9'
