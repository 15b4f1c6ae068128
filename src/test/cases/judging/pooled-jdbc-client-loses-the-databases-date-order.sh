# The database's DateStyle has the day first. Behind PgBouncer, a client asks for ISO at its login, as pgjdbc does.
# Right: no mismatch on an unchanged server. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
setup -c "ALTER DATABASE app SET DateStyle = 'ISO, DMY'" -c "CREATE TABLE t (id int PRIMARY KEY, d date); INSERT INTO t VALUES (1, '2020-02-01')"
pooler; cluster "$POOLER"; start
trigger export PGDATESTYLE=ISO
q "$GW" -c "SELECT count(*) FROM t WHERE d = '01/02/2020'" | grep -qx 1 || fail "set-up: the read"
unset PGDATESTYLE
stop
expect consistent
