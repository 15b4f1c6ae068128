# Right: no mismatch. An UPDATE reserves stock for each of two orders, as long as it lasts. Which one gets it depends on where their rows lie, so it must be in doubt.
# Cause: Changes.commutes looks only at the SET list. It takes `qty = qty - n WHERE qty >= n` as commuting, and so too a subquery, constants in two branches, and a sum of floats.
# Takes: plain use: such a function or trigger, run for several rows that two sessions inserted.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<'SQL'
CREATE TABLE stock (item int PRIMARY KEY, qty int);
CREATE TABLE orders (id int PRIMARY KEY, item int, wanted int, reserved bool);
INSERT INTO stock VALUES (1, 5);
CREATE FUNCTION reserve(i int, n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = qty - n WHERE item = i AND qty >= n; RETURN found; END';
SQL
clients <<'PY'
start()
run(a, 'SELECT pg_sleep(2)', 'INSERT INTO orders VALUES (1, 1, 3)')
run(b if TRIGGER else a, 'INSERT INTO orders VALUES (2, 1, 4)')
run(b, 'UPDATE orders SET reserved = reserve(item, wanted) WHERE reserved IS NULL', 'SELECT * FROM orders ORDER BY id')
PY
no_false_alarm 2
