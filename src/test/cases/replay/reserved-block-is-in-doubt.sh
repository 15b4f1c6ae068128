# A client reserves blocks of keys with setval(nextval + 9), and another inserts rows.
# Right: nothing is undecidable, at any speed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, kg int)'
clients <<'PY'
start()
for _ in range(12):
    run(a, "SELECT setval('parcel_id_seq', nextval('parcel_id_seq') + 9)" if TRIGGER else "SELECT nextval('parcel_id_seq') FROM generate_series(1, 10)")
    run(b, 'INSERT INTO parcel (kg) VALUES (1) RETURNING id')
    time.sleep(0.1)
PY
no_false_alarm 0
