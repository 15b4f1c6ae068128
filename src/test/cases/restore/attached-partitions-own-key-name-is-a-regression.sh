# Right: a foreign key's error in a table that was attached as a partition gives no mismatch on an unchanged server.
# Takes: plain use: a table that became a partition by ATTACH, an insert that its foreign key refuses, and a run with --no-restore or on another version.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE customer (id int PRIMARY KEY)' \
  -c "CREATE TABLE old_orders (year int, customer int $(trigger echo REFERENCES customer))" \
  -c 'CREATE TABLE orders (year int, customer int REFERENCES customer) PARTITION BY LIST (year)' \
  -c 'ALTER TABLE orders ATTACH PARTITION old_orders FOR VALUES IN (2026)'
capture -c 'INSERT INTO orders VALUES (2026, 5)'
grep -q 'foreign key' "$W/client.out" || fail "set-up: the insert did not fail"
change -c 'SELECT 1'
expect 'consistent|inconclusive'
