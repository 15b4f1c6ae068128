# OpenLiberty/open-liberty PR 10499, jackc/pgx 1260: clients commit in two phases, and a new server has max_prepared_transactions at its default of 0.
# Right: the clients' commits go through, the capture is usable, and that server is not called consistent.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS -c max_prepared_transactions=5"; setup -c 'CREATE TABLE outbox (id serial PRIMARY KEY, note text)'
cluster; start
"$PY" - "$GW" <<'P' || fail "the client failed"
import os, psycopg2, sys
c = psycopg2.connect(sys.argv[1]); two = not os.environ.get('CONTROL')
for i in range(5):
    if two: c.tpc_begin(c.xid(1, f'order{i}', 'db'))
    c.cursor().execute("INSERT INTO outbox (note) VALUES ('sent')")
    if two: c.tpc_prepare(); c.tpc_commit()
    else: c.commit()
P
[ "$(q "$GW" -c 'SELECT count(*) FROM outbox')" = 5 ] || fail "the client's commits were lost"
stop; expect "$(when 'regressions|inconclusive|refused' consistent)"
