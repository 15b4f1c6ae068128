# A transaction reserves a block of keys with setval(nextval + 99), and inserts a row. The replay hands that draw a spare value from the far end, so
# setval fails, which is undecidable. But the transaction has then failed, and its insert and commit are mismatches: `regressions` on an
# unchanged server. The control reserves its block ahead of the transaction.
# Right: no mismatch. Promises B3, V1 and V2.
# Cause: Stamper.run takes a savepoint only for a statement with no effect, and Doubts.spread doubts the transaction only if the statement locks rows.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, kg int)'
clients <<'PY'
start()
reserve = "SELECT setval('parcel_id_seq', nextval('parcel_id_seq') + 99)"
run(a, *(['BEGIN', reserve] if TRIGGER else [reserve, 'BEGIN']), 'INSERT INTO parcel VALUES (1, 5)', 'COMMIT')
PY
no_false_alarm 0
