# A client has a cursor WITH HOLD from before the capture. In the window it runs BEGIN, FETCH, COMMIT. The replay lacks the cursor and excuses the FETCH's error,
# but the COMMIT's 25P02 is a mismatch, and an unchanged server gives `regressions`. So does `set_config(…, true)` of a value whose doubt makes it fail.
# Right: no mismatch. Promise: B3, V2. CONTROL=1 fetches outside a block.
# Cause: ordering/Stamper.run undoes only a doubted statement that had no effect, and Doubts.spread doubts the transaction only if the statement locked rows.
# One that only changes its session gets neither.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE parcel AS SELECT generate_series(1, 9) AS id'
clients <<'PY'
run(a, 'DECLARE export CURSOR WITH HOLD FOR SELECT id FROM parcel ORDER BY id')
start()
run(a, *(['BEGIN', 'FETCH 3 FROM export', 'COMMIT'] if TRIGGER else ['FETCH 3 FROM export']))
PY
no_false_alarm 1
