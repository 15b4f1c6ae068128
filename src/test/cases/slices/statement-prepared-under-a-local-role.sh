# A pooled session logs in with no rights, takes a role with SET LOCAL ROLE in each transaction, and keeps named statements. It has run one before the capture,
# and runs others in the window. On PostgreSQL 18 all requests match, yet the run is `inconclusive`: that statement "now fails with 42501". No list can accept that.
# Right: `consistent`, as the statement works there under its role. Promise: B3, V9. CONTROL=1 closes the statement before the start.
# Cause: proxy/UnrunStatements.addEarlier records it with the session's state between transactions, and replay/Preparations parses it as the login's user.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
export NEW=$P18
servers
role web; role authenticator 'NOINHERIT IN ROLE web'
setup -c 'CREATE SCHEMA api; CREATE TABLE api.parcel (id int PRIMARY KEY); GRANT USAGE ON SCHEMA api TO web; GRANT SELECT ON api.parcel TO web'
clients <<'PY'
c = login('authenticator')
run(c, 'BEGIN', 'SET LOCAL ROLE web')
c.connection.pgconn.prepare(b'one', b'SELECT id FROM api.parcel WHERE id = $1')
assert c.connection.pgconn.exec_prepared(b'one', [b'1']).status == psycopg.pq.ExecStatus.TUPLES_OK
run(c, 'COMMIT', 'SELECT 1' if TRIGGER else 'DEALLOCATE one')
start()
run(c, 'BEGIN', 'SET LOCAL ROLE web', 'SELECT count(*) FROM api.parcel', 'COMMIT')
PY
expect consistent --allow-undecidable 100
