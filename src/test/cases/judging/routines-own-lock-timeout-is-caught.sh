# A routine has a lock_timeout in its SET clause, and catches it with WHEN OTHERS, on a table that another session has locked.
# No lock is held in the replay, so it returns the row: `regressions` on an unchanged server. Right: no mismatch. Promise: B3, V1.
# Cause: the captured catalog has a routine's body and not its SET clauses, so ordering/LockTimeouts knows of no timeout.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE rate (cents int); INSERT INTO rate VALUES (100)' \
  -c "CREATE FUNCTION cents() RETURNS int LANGUAGE plpgsql STABLE SET lock_timeout = 200 AS 'BEGIN RETURN (SELECT r.cents FROM rate r); EXCEPTION WHEN OTHERS THEN RETURN -1; END'"
clients <<'PY'
start()
run(a, 'BEGIN', 'LOCK rate' if TRIGGER else 'SELECT 1')
run(b, 'SELECT cents()')
run(a, 'COMMIT')
PY
no_false_alarm 1
