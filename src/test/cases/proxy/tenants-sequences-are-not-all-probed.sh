# Each of 200 tenants has a schema with the same table. Right: an INSERT is probed for its own table's sequence alone, and replays with production's keys.
. "$CASES_LIB"
servers
{ echo "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"
  repeat 200 'CREATE SCHEMA tenant_@; CREATE TABLE tenant_@.orders (id serial PRIMARY KEY, n int);
    CREATE TRIGGER touch BEFORE UPDATE ON tenant_@.orders FOR EACH ROW EXECUTE FUNCTION touch()'; } | setup
cluster; start
setup -c "SELECT nextval('tenant_3.orders_id_seq'), nextval('tenant_150.orders_id_seq')"
sessions "$GW" <<'PY' || fail "a client failed"
for tenant in 3, 77, 3:
    b.execute(f"BEGIN; INSERT INTO tenant_{tenant}.orders (n) VALUES (0); ROLLBACK")
    a.execute(f"SET search_path = tenant_{tenant}")
    for table in "orders", "tenant_150.orders":
        for rows in "VALUES (1)", "VALUES (2), (3)", "SELECT generate_series(4, 6)", "SELECT 7 WHERE false":
            a.execute("BEGIN")
            a.execute(f"INSERT INTO {table} (n) {rows} RETURNING id")
            a.execute("COMMIT")
    a.execute("SELECT * FROM orders ORDER BY id")
PY
stop
expect consistent
r capture start counted >"$W/start.log" 2>&1 || fail "set-up: no second start"
for table in orders tenant_150.orders; do
  # The probes keep a count for each sequence in this setting, and one for all the other tenants.
  probed=$(PGOPTIONS='-c search_path=tenant_3' q "$GW" -c BEGIN -c "INSERT INTO $table (n) VALUES (1)" -c "SELECT cardinality(current_setting('reprise.reads')::bigint[])")
  [ "$probed" = 2 ] || fail "an INSERT into $table had $probed sequences probed"
done
