# A client reserves blocks of keys with setval(nextval + 9), and another inserts rows. No probe gives that draw's value, so the replay hands it a spare
# one from the sequence's far end, which setval then stores. After the ninth block the sequence is used up, and every insert fails with 2200H:
# `regressions` on an unchanged server. The control reserves its blocks with generate_series.
# Right: no mismatch. Promises B3 and V1.
# Cause: reprise.redraw gives seqmax less a counter, and Doubts.spread does not follow what a setval in doubt does to other sessions' draws.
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
# Each setval is in doubt, and differs if an insert passes it.
SPEED=1 no_false_alarm 12
