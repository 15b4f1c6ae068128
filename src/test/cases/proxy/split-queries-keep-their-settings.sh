# While a capture records, queries of several statements change how text is read in ways that no SET shows, a query waits for its table and then works
# past its timeout, and a client fetches from a cursor slowly in the midst of a query. Right: each does what it does on a direct connection. Promise: X2, X3.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c "CREATE TABLE t (n int, s text);
  CREATE FUNCTION legacy() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET standard_conforming_strings = off; END'"
recording
same_as_direct <<'PY'
for n, first in enumerate(["SELECT legacy()", "DO 'BEGIN PERFORM legacy(); END'", "SELECT set_config('standard' || '_conforming_strings', 'off', false)"]):
    connect().execute(rf"{first}; INSERT INTO t VALUES ({n}, 'C:\temp')")
print(ascii(value("SELECT array_agg(s ORDER BY n) FROM t")))
print(attempt(connect(), r"SET backslash_quote = off; SELECT E'a\'b'"))

holder, c = connect(), connect(options="-c statement_timeout=6000")
holder.execute("BEGIN; LOCK t")
query = meanwhile(lambda: attempt(c, "SELECT pg_sleep(5) FROM t LIMIT 1"))
await_waiters(1)
time.sleep(4)
holder.execute("COMMIT")
print(query(), attempt(c, "SELECT 1"))

c = psycopg.connect(URL, autocommit=True, options="-c idle_in_transaction_session_timeout=500").pgconn
c.nonblocking = 0
c.send_query(b"DECLARE c CURSOR FOR SELECT repeat('x', 1000) FROM generate_series(1, 20000); FETCH ALL c; INSERT INTO t VALUES (9)")
c.set_single_row_mode()
rows = 0
while result := c.get_result():
    rows += result.ntuples
    if rows % 100 == 0:
        time.sleep(0.05)
print(rows, value("SELECT count(*) FROM t"))
PY
