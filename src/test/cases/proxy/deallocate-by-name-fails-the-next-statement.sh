# Right: a client that deallocates each statement that its session lists can go on, as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers; twins -c 'CREATE TABLE orders (id int PRIMARY KEY)'; recording
same_as_direct <<'PY'
client = connect()
client.execute("PREPARE mine AS SELECT 1")
client.execute("INSERT INTO orders VALUES (1)")
client.execute("SELECT name FROM pg_prepared_statements")
for (name,) in client.fetchall():
    client.execute(f'DEALLOCATE "{name}"')
print(attempt(client, "INSERT INTO orders VALUES (2)"))
print(value("SELECT count(*) FROM orders"), "rows")
PY
