# Right: no mismatch, and an equal final state. MERGE reads every row of its source, also those that fail its ON condition, so a later insert into the source must follow it.
# Takes: plain use: MERGE … USING a table ON t.item = s.item AND t.depot = 1 … WHEN NOT MATCHED THEN INSERT, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<'SQL'
CREATE TABLE stock (depot int, item int, qty int, PRIMARY KEY (depot, item));
CREATE TABLE delivery (item int PRIMARY KEY, qty int);
INSERT INTO stock VALUES (1, 1, 1);
INSERT INTO delivery VALUES (1, 5);
SQL
clients <<'PY'
start()
run(a, 'SELECT pg_sleep(2)', f"""MERGE INTO stock s USING delivery d ON s.item = d.item AND s.depot {'= 1' if TRIGGER else '< 2'}
  WHEN MATCHED THEN UPDATE SET qty = s.qty + d.qty WHEN NOT MATCHED THEN INSERT VALUES (1, d.item, d.qty)""")
run(b, 'INSERT INTO delivery VALUES (9, 9)')
PY
no_false_alarm 0
