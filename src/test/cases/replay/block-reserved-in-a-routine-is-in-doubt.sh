# A function reserves a block of keys with setval(nextval + 9). In a replay it passes another session's insert, which drew first.
# Right: nothing is undecidable. CONTROL=1 has the client send the setval itself.
# Cause: no probe gives the value of that draw, and ReservedBlock reads only a client's own statement.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY)' -c "CREATE FUNCTION reserve() RETURNS bigint LANGUAGE sql AS \$\$ SELECT setval('parcel_id_seq', nextval('parcel_id_seq') + 9) \$\$"
clients <<'PY'
start()
run(a, 'SELECT 1')
run(b, 'SELECT pg_sleep(3)', 'INSERT INTO parcel DEFAULT VALUES')
run(a, 'SELECT reserve()' if TRIGGER else "SELECT setval('parcel_id_seq', nextval('parcel_id_seq') + 9)")
PY
no_false_alarm 0
