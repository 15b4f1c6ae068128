# PgBouncer in session mode gives the server another login than its client's: it drops `options`, adds a time zone, gives one by SET, or names another user.
# Right: an unchanged server is consistent.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
for s in "$DIRECT" "$SERVER"; do q "$s" -c 'CREATE ROLE web LOGIN; CREATE ROLE shared LOGIN'; done
setup -c "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2020-01-01'); GRANT SELECT ON t TO shared"
pooler "zoned = host=127.0.0.1 port=$PP dbname=app timezone=Asia/Tokyo" "common = host=127.0.0.1 port=$PP dbname=app user=shared"
echo '"web" ""' >>"$W/users"; sed -i 's/^ignore_startup_parameters = /&options,/' "$W/pooler.ini"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "$POOLER"; start
ask() { q "$1" -v ON_ERROR_STOP=1 -c 'TABLE t' -c 'RESET ALL' -c 'TABLE t' -c 'SELECT session_user' >/dev/null || fail "set-up: $1"; }
PGOPTIONS='-c IntervalStyle=iso_8601 -c extra_float_digits=-3' q "$GW" -c 'SELECT 1::float8 / 3' >/dev/null || fail "set-up: options"
PGTZ=Asia/Tokyo ask "$GW"
ask "${GW/\/app//zoned}"
common=${GW/\/app//common}; ask "${common/postgres@/web@}"
stop
expect consistent
