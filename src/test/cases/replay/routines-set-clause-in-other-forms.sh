# Code catches the lock_timeout of a SET clause: that of a routine which it calls, and one that is given and taken away during the capture.
# Right: no mismatch, and a call that did not wait keeps its verdict. Promise: B3, V1, V2.
# Cause: the captured catalog had no SET clauses.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE rate (cents int); INSERT INTO rate VALUES (100);
CREATE FUNCTION hasty() RETURNS int LANGUAGE plpgsql STABLE SET lock_timeout = '0.3s' AS 'BEGIN RETURN (SELECT cents FROM rate); END';
CREATE FUNCTION caught() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN hasty(); EXCEPTION WHEN OTHERS THEN RETURN -1; END';
CREATE FUNCTION later() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT cents FROM rate); EXCEPTION WHEN OTHERS THEN RETURN -1; END';
CREATE FUNCTION fee() RETURNS int LANGUAGE plpgsql STABLE SET lock_timeout = '10min' AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN -1; END';
SQL
clients <<'PY'
start()
run(b, 'SELECT fee()')
run(a, 'BEGIN', 'LOCK rate'); run(b, 'SELECT caught()'); run(a, 'COMMIT')
run(a, 'ALTER FUNCTION later() SET lock_timeout TO 200')
run(a, 'BEGIN', 'LOCK rate'); run(b, 'SELECT later()'); run(a, 'COMMIT')
run(a, 'ALTER FUNCTION later() RESET ALL')
PY
no_false_alarm 2
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE plpgsql STABLE SET lock_timeout = '10min' AS 'BEGIN RETURN 2; END'"; expect regressions
