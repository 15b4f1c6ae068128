# A client prepares and describes a statement before the capture, and runs it in the window. Its parameter now has another type, and the result is the same.
# Right: not `consistent`, and `consistent` with no change. Promise V6.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "CREATE FUNCTION fee(kg int) RETURNS int LANGUAGE sql AS 'SELECT 1'"
clients <<'PY'
for session in a, b:
    link = session.connection.pgconn
    link.prepare(b'fee', b'SELECT fee($1)'); link.describe_prepared(b'fee')
    link.prepare(b'two', b'SELECT 2 AS two'); link.describe_prepared(b'two')
start()
for session in a, b: session.connection.pgconn.exec_prepared(b'fee', [b'1'])
PY
change -c 'SELECT 1'; expect consistent
noticed -c 'DROP FUNCTION fee' -c "CREATE FUNCTION fee(kg bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'"
