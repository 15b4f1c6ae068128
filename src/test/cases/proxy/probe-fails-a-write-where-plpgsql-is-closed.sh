# Not every user may run PL/pgSQL. An insert adds no row, and new code in it reads its sequence's last value. Right: it succeeds, as it does directly.
. "$CASES_LIB"
servers
setup <<'SQL'
REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;
CREATE TABLE alerts (id serial, relation text); INSERT INTO alerts (relation) VALUES ('earlier');
CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT 0';
SQL
cluster; trigger start
setup -c "CREATE OR REPLACE FUNCTION peek() RETURNS bigint LANGUAGE sql AS \$\$ SELECT pg_sequence_last_value('alerts_id_seq') \$\$"
said=$(q "$GW" -c "INSERT INTO alerts (relation) SELECT 'nearly full' WHERE peek() > 1000" 2>&1) || fail "the insert failed: $(head -1 <<<"$said")"
