# A COPY lists a serial key, and leaves it to its default in some rows with the DEFAULT option of PostgreSQL 16 and later.
# A replay on an unchanged server gives those rows spare keys, and reports a regression. So it does for a random default.
# Right: no mismatch. Promise: B2, B3.
# Cause: syntax/Statements.copy ignores the option, so a listed column counts as given, and its values are neither recorded nor in doubt.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int)'
key=$(trigger echo auto)
capture <<SQL
COPY t (id, n) FROM STDIN (FORMAT csv, DEFAULT 'auto');
100,1
${key:-1},2
\.
SELECT * FROM t ORDER BY id;
SQL
grep -qx '1|2' "$W/client.out" || fail "set-up: $(tail -1 "$W/client.out")"
no_false_alarm 0
