# A client's role has another attribute on the control. Each replay with a regression restores a whole database there, and then gives the check up.
# None of them is ever dropped by a restore. Right: "replays leave two databases … on the control" at most (postgres-restore.md).
# Cause: TestServer.prepare marks a database as spent only after all its refusals, so that one counts as restored by hand.
. "$CASES_LIB"
NEW=$P18 SPARE=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres
before_start() { pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/control" >/dev/null; }
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/control" -m immediate stop; }
servers; start_server "$OLD" control $((PORT + 92))
for server in "$DIRECT" "$SERVER" "$SPARE"; do q "$server" -c 'CREATE ROLE shop LOGIN'; done
trigger q "$SPARE" -c 'ALTER ROLE shop NOINHERIT'
cluster
r up --control "$SPARE" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
GW=${GW/postgres@/shop@}
capture -c "SELECT '1_000'::int"
for _ in 1 2 3; do expect regressions; done
left=$(q "$SPARE" -c "SELECT count(*) FROM pg_database WHERE datname LIKE 'reprise%'")
[ "$left" -le 2 ] || fail "three replays left $left databases on the control"
