# A client prepares a statement with a date, and changes its DateStyle before the capture starts. With CONTROL=1 it changes the style first.
# Right: no mismatch, and only that statement is in doubt: a planted change to one with a whole year first is a regression. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c "CREATE TABLE t (day date); INSERT INTO t VALUES ('2020-01-02'); CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1"
clients <<'PY'
link = a.connection.pgconn
if not TRIGGER: run(a, "SET DateStyle = 'ISO, DMY'")
link.prepare(b'styled', b"SELECT count(*) FROM t WHERE day = '01/02/2020'")
link.prepare(b'plain', b"SELECT f() FROM t WHERE day = '2020-01-02'")
run(a, "SET DateStyle = 'ISO, DMY'")
start()
assert link.exec_prepared(b'styled', []).get_value(0, 0) == (b'1' if TRIGGER else b'0')
assert link.exec_prepared(b'plain', []).ntuples == 1
PY
no_false_alarm 1
change -c 'CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql RETURN 2'
expect regressions
