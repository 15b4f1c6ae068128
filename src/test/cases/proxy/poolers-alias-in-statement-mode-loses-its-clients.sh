# PgBouncer has a second name for the database, in statement mode. A user has opened a block under the first.
# Right: its plain write under the second succeeds, and so does one by the URL's own user.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
for s in "$DIRECT" "$SERVER"; do q "$s" -c 'CREATE ROLE web LOGIN'; done
setup -c 'CREATE TABLE t (n int); GRANT ALL ON t TO web'
pooler "quick = host=127.0.0.1 port=$PP dbname=app pool_mode=statement"; echo '"web" ""' >>"$W/users"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "$POOLER"
web=${GW/postgres@/web@}
write() { q "${web%/*}/quick" -c 'INSERT INTO t VALUES (1)' >"$W/client" 2>&1; }
write || fail "set-up: $(cat "$W/client")"
start
trigger q "$web" -c BEGIN -c 'TABLE t' -c COMMIT >/dev/null
write || fail "while recording, the client got: $(head -1 "$W/client")"
web=$GW; write || fail "while recording, the URL's user got: $(head -1 "$W/client")"
