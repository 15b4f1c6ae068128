# Under REPEATABLE READ and a statement_timeout of 5 s, a client pipelines an INSERT, which waits 3 s for its table, and an UPDATE, which waits 3.5 s for its row.
# Through a recording gateway the UPDATE gets 57014 "due to user request", which nobody made. Right: both succeed, as on a direct connection. Promise: X2.
# Cause: the INSERT's TimeLimit runs until the gateway sees its tag. In a Batch with one snapshot no Flush follows it, so the server keeps that tag while the
# next statements run, and the timer cancels one of them.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE orders (id serial, n int); CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 9)'
recording
same_as_direct <<'PY'
table, row = connect(), connect()
c = psycopg.connect(URL, options="-c statement_timeout=5000")
c.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
c.execute("SELECT n FROM stock")
table.execute("BEGIN; LOCK orders")
row.execute("BEGIN; SELECT FROM stock FOR UPDATE")
def order():
    try:
        with c.pipeline():
            c.execute("INSERT INTO orders (n) VALUES (%s)", [1])
            c.execute("UPDATE stock SET n = n - %s WHERE id = 1", [1])
        c.commit()
        return "ok"
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"
done = meanwhile(order)
time.sleep(3)
table.execute("ROLLBACK")
time.sleep(3.5)
row.execute("ROLLBACK")
print(done(), "and", value("SELECT count(*) FROM orders"), "stored")
PY
