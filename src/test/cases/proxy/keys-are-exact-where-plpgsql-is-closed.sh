# Not every user may run PL/pgSQL. Two sessions draw keys in turn, in the usual ways and from many sequences at once, and delete their rows.
# Right: no probe fails, and the replay gives each the keys that it had.
. "$CASES_LIB"
servers
setup <<'SQL'
REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;
CREATE TABLE narrow (id serial, n int); CREATE SEQUENCE orm;
CREATE TABLE wide (a serial, b serial, c serial, d serial, e serial, n int); INSERT INTO wide (n) VALUES (0);
CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT 0';
SQL
cluster; start
sessions "$GW" <<'PY' || fail "a client failed"
for session in a, b, b, a:
    for sql in ("INSERT INTO narrow (n) VALUES (1)", "INSERT INTO narrow (n) SELECT 2", "INSERT INTO wide (n) VALUES (1)", "INSERT INTO wide (n) SELECT 2",
                "SELECT nextval('orm')", "SELECT * FROM narrow ORDER BY 1", "SELECT * FROM wide ORDER BY 1", "DELETE FROM narrow", "DELETE FROM wide"):
        session.execute(sql)
PY
stop
r capture start peeks >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
setup -c "CREATE OR REPLACE FUNCTION peek() RETURNS bigint LANGUAGE sql AS \$\$ SELECT pg_sequence_last_value('wide_c_seq') \$\$"
said=$(q "$GW" -c 'INSERT INTO wide (n) SELECT 1 WHERE peek() > 1000' 2>&1) || fail "the insert failed: $(head -1 <<<"$said")"
r capture abort peeks >/dev/null 2>&1
expect consistent; undecidable_at_most 0
