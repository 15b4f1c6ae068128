"""The shop's queries, and the writes that a replay may not be able to repeat. A client fills in each {name}."""

QUERIES = [
    "SELECT * FROM order_lines WHERE id BETWEEN {order} - 3 AND {order}",
    "SELECT c.id, c.credit, count(o.id), sum(o.total) FROM customers c LEFT JOIN orders o ON o.customer = c.id"
    " WHERE c.id = {customer} GROUP BY c.id",
    "SELECT status, count(*), sum(total) FROM orders GROUP BY status",
    "SELECT id, stock FROM products ORDER BY stock, id LIMIT 5",
    "SELECT id, status, total, made FROM orders WHERE customer = {customer} ORDER BY id DESC LIMIT 3",
    "SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT FROM orders WHERE customer = c.id AND status = 'new')",
    "SELECT id, sum(credit) OVER (ORDER BY id) FROM customers WHERE id BETWEEN {customer} AND {customer} + 4",
    "SELECT count(*), max(id) FROM visits WHERE customer = {customer}",
    "SELECT a.id, a.status, a.made, o.total FROM audit a LEFT JOIN orders o ON o.id = a.order_id"
    " ORDER BY a.id DESC LIMIT 3",
    "WITH sold AS (SELECT sum(quantity) AS n FROM lines WHERE product = {product})"
    " SELECT n, (SELECT quantity FROM sales WHERE product = {product}) FROM sold",
    "SELECT id, credit FROM customers WHERE email = 'first{customer}'",
    "SELECT id, status, total FROM orders WHERE id = {order}",
    "SELECT b.id, b.place, b.weight, sum(p.weight) FROM bins b LEFT JOIN parcels p ON p.bin = b.id GROUP BY b.id",
]

# A script is one transaction, at any isolation level.
RISKY_SCRIPTS = {
    "many-rows": ["UPDATE orders SET status = 'sent' WHERE status = 'paid' AND id > {order} - 10"],
    "range-update": ["UPDATE products SET stock = stock + 1 WHERE id BETWEEN {product} AND {product} + 5 AND stock < 15"
                     " RETURNING seen({tag}, (id, stock)::text)"],
    "insert-select": ["INSERT INTO sales SELECT product, sum(quantity) FROM lines WHERE product = {product}"
                      " GROUP BY product ON CONFLICT (product) DO UPDATE SET quantity = excluded.quantity"],
    "skip-locked": ["UPDATE orders SET status = 'paid' WHERE id = (SELECT id FROM orders WHERE status = 'new'"
                    " ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING seen({tag}, id::text)"],
    "locking-scan": ["SELECT seen({tag}, (id, stock)::text) FROM products ORDER BY stock, id LIMIT 2 FOR UPDATE",
                     "UPDATE products SET stock = stock + 1 WHERE id = {product}"],
    "locking-join": ["SELECT seen({tag}, (o.status, c.credit)::text) FROM orders o"
                     " JOIN customers c ON c.id = o.customer WHERE o.id = {order} FOR SHARE"],
    "update-from": ["UPDATE customers c SET credit = credit + o.total::int FROM orders o"
                    " WHERE o.id = {order} AND c.id = o.customer RETURNING seen({tag}, credit::text)"],
    "writing-with": ["WITH gone AS (DELETE FROM lines WHERE order_id = {order} RETURNING product, quantity)"
                     " UPDATE products p SET stock = stock + quantity FROM gone WHERE p.id = gone.product"],
    "merge": ["MERGE INTO sales s USING products p ON s.product = p.id + 100 * {few} AND p.id = {product}"
              " WHEN MATCHED THEN UPDATE SET quantity = quantity + p.stock",
              "MERGE INTO sales s USING (SELECT {product} + 100 * {few} AS id) n ON s.product = n.id"
              " WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n.id, 1)"],
    "unique-change": ["UPDATE customers SET email = 'taken' || {few} WHERE id = {customer}",
                      "UPDATE customers SET email = 'first' || id WHERE email = 'taken' || {few}"],
    "key-change": ["UPDATE lines SET product = {product} WHERE order_id = {order} AND product < 20"],
    "restricted-delete": ["INSERT INTO products VALUES (60 + {few}, 1, 5) ON CONFLICT DO NOTHING",
                          "INSERT INTO lines VALUES ({order}, 60 + {few}, 1)",
                          "DELETE FROM products WHERE id = 60 + {few}"],
    "handler": ["SELECT seen({tag}, reserve({product}, 4 * {few})::text)"],
    "advisory": ["SELECT pg_advisory_xact_lock({few})",
                 "UPDATE sales SET quantity = (SELECT max(quantity) + 1 FROM sales) WHERE product = {product}"],
    "timeout": ["SET LOCAL lock_timeout = 1", "SET LOCAL statement_timeout = 3",
                "UPDATE customers SET credit = credit + 1 WHERE id = {few}", QUERIES[5]],
    "table-lock": ["LOCK TABLE sales IN EXCLUSIVE MODE", "DELETE FROM sales WHERE quantity > 2 + {few}"],
    "truncate": ["TRUNCATE sales"],
    "temporary": ["CREATE TEMP TABLE basket (product bigint, stock int) ON COMMIT DROP",
                  "INSERT INTO basket SELECT id, stock FROM products WHERE id = {product}",
                  "UPDATE products SET stock = (SELECT stock + 1 FROM basket) WHERE id = {product}"],
    "cursor": ["DECLARE shelf CURSOR FOR SELECT id, stock FROM products ORDER BY id FOR UPDATE", "FETCH 2 FROM shelf",
               "UPDATE products SET stock = stock + 1 WHERE CURRENT OF shelf"],
    "whole-row": ["UPDATE products SET stock = stock + 1 WHERE id = {few} RETURNING seen({tag}, products::text)"],
    "deferred-key": ["INSERT INTO parcels VALUES ({product}, 6 + {few}, {few})"
                     " ON CONFLICT (id) DO UPDATE SET bin = excluded.bin",
                     "INSERT INTO bins VALUES (6 + {few}, NULL), (7 + {few}, NULL) ON CONFLICT (id) DO NOTHING",
                     "DELETE FROM bins WHERE id = 6 + {few}"],
    "deferred-unique": ["UPDATE bins SET place = {product} % 12 WHERE id = {few} RETURNING seen({tag}, weight::text)"],
    "reinsert": ["SELECT count(*) FROM parcels", "DELETE FROM parcels WHERE id = {few} AND {product} > 30",
                 "INSERT INTO parcels SELECT {few}, {few}, {product} WHERE {product} <= 30 ON CONFLICT DO NOTHING",
                 "SELECT seen({tag}, (b.id, p.weight)::text) FROM bins b LEFT JOIN parcels p USING (id)"],
    "deferred-trigger": ["INSERT INTO weighings (bin, weight) VALUES ({few}, {product})",
                         "SELECT seen({tag}, weight::text) FROM bins WHERE id = {few}"],
}

# The first three let the shop's own transactions of that kind run under READ COMMITTED.
RISKS = ["ordering", "shipping", "deleting", *RISKY_SCRIPTS]
