# Right: CREATE OR REPLACE FUNCTION under load gives no mismatch on an unchanged server. It commits between a pooled session's BEGIN and its SELECT fee(100).
# Takes: plain use: a deployment that replaces a function which clients call inside transactions.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE FUNCTION fee(cents int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
clients <<'PY'
deploy = lambda: run(b, "CREATE OR REPLACE FUNCTION fee(cents int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'")
start()
run(a, 'SELECT fee(100)')
if not TRIGGER: deploy()
run(a, 'BEGIN')
if TRIGGER: deploy()
run(a, 'SELECT fee(100)', 'COMMIT')
PY
expect 'consistent|inconclusive'
