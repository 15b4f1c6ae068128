# A session sets its time zone in a transaction and prepares it. The transaction manager's recovery commits it over a direct connection.
# Right: no mismatch on an unchanged server.
# Takes: a SET in a prepared transaction whose second phase the capture lacks. With LATE=1 it simply comes after the stop. The control commits through the gateway.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo "max_prepared_transactions = 20" | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers "$ROWS"
setup -c "CREATE TABLE t (id int PRIMARY KEY, n int, at timestamptz); INSERT INTO t VALUES (1, 0, '2020-01-01 00:00+00')"
cluster; start
q "$GW" -v ON_ERROR_STOP=1 -c BEGIN -c "SET timezone = 'Asia/Tokyo'" -c 'UPDATE t SET n = n + 1 WHERE id = 1' -c "PREPARE TRANSACTION 'g'" -c 'SELECT at FROM t WHERE id = 1' >/dev/null || fail "set-up: the client"
[ -n "${LATE:-}" ] || q "$(when "$DIRECT" "$GW")" -c "COMMIT PREPARED 'g'"
stop
unchanged
[ -z "$(q "$SERVER" -c "TABLE pg_prepared_xacts")" ] || fail "the replay left a prepared transaction"
