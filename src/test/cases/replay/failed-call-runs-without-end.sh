# On PostgreSQL 18, a procedure commits a row and then fails with 25001, as from VACUUM. While a capture records, the gateway calls it again and again.
# Each call commits another row, and the client gets no answer. Here the procedure gives up on its fifth call, so that the case ends.
# Right: it runs once, and the client gets its error. Promise: X2, X3.
# Cause: the gateway takes any 25001 for a refusal that probes have caused, and the probe behind the call counts as one ahead of it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c "CREATE TABLE t (n int); CREATE PROCEDURE tidy() LANGUAGE plpgsql AS 'BEGIN
  INSERT INTO t VALUES (1); COMMIT; IF (SELECT count(*) FROM t) < 5 THEN VACUUM t; END IF; END'"
recording
same_as_direct <<'PY'
print(attempt(connect(), "CALL tidy()"), "rows:", value("SELECT count(*) FROM t"))
try:
    psycopg.connect(URL, autocommit=True).execute("CALL tidy()", prepare=True)
except psycopg.Error as error:
    print(error.sqlstate, "rows:", value("SELECT count(*) FROM t"))
PY
