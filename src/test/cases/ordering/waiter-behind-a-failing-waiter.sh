# An update locks an order, and its trigger waits for a counter. A second update waits for that order. The counter's commit fails the first with 40001, which lets the second go.
# That commit passes a gateway, and then none, as in a salvaged gap. Right: `consistent`. Promise R2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
CREATE TABLE orders (id int PRIMARY KEY, counter int, qty int); INSERT INTO orders VALUES (1, 0, 0);
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE counter SET n = n + 1 WHERE id = NEW.counter; RETURN NULL; END';
CREATE TRIGGER tally AFTER UPDATE OF counter ON orders FOR EACH ROW EXECUTE FUNCTION tally();
SQL
clients <<'PY'
from concurrent.futures import ThreadPoolExecutor
from _wait import waits
start()
first, second, pool = a, b, ThreadPoolExecutor(2)
for url in sys.argv[1], os.environ["DIRECT"]:
    holder = psycopg.connect(url, autocommit=True)
    holder.execute("BEGIN")
    holder.execute("UPDATE counter SET n = n + 1 WHERE id = 1")
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    failing = pool.submit(first.execute, "UPDATE orders SET counter = 1 WHERE id = 1")
    waits(first, "Lock")
    second.execute("BEGIN")
    behind = pool.submit(second.execute, "UPDATE orders SET qty = qty + 1 WHERE id = 1")
    waits(second, "Lock")
    holder.execute("COMMIT")
    assert failing.exception().sqlstate == "40001"
    behind.result()
    second.execute("TABLE orders")
    first.execute("ROLLBACK")
    first.execute("TABLE orders")
    second.execute("COMMIT")
PY
expect consistent
