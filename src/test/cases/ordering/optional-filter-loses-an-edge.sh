# A routine builds its query with format's %s, from a filter that it sets only under an IF. With CONTROL=1 it never does.
# Right: the read waits for the update that it saw, so there is no mismatch. Promises B2, B3.
. "$CASES_LIB"
servers
setup <<SQL
CREATE TABLE b (id int PRIMARY KEY, v int); INSERT INTO b VALUES (1, 0);
CREATE FUNCTION total(only_two bool) RETURNS int LANGUAGE plpgsql AS \$\$
DECLARE t text; r int;
BEGIN
  $(trigger echo "IF only_two THEN t := ' WHERE id = 2'; END IF;")
  EXECUTE format('SELECT v FROM b %s', t) INTO r;
  RETURN r;
END \$\$;
SQL
cluster
start
sessions "$GW" <<'P'
b.execute("SELECT pg_sleep(1)"); b.execute("UPDATE b SET v = v + 1 WHERE id = 1"); a.execute("SELECT total(false)")
P
stop
no_false_alarm 1
