# A report groups with `ROLLUP (town, id)` and sorts by `id`, the primary key. All subtotals have a NULL there, and so tie. With `enable_hashagg` off, a `LIMIT`,
# a `row_number()` and a `DISTINCT ON` choose others of them, and the replay gives `regressions`. Right: no mismatch. Promises B3, V2 and V7.
# With CONTROL=1 the table has no primary key.
# Cause: only Proofs.inGroup knows of grouping sets. Other Proofs still take a key to fix one row, so looksAlike and hasOneOrder see no ties.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE parcel (id int NOT NULL, town int)' -c 'INSERT INTO parcel SELECT i, i % 7 FROM generate_series(1, 500) i' -c ANALYZE
trigger setup -c 'ALTER TABLE parcel ADD PRIMARY KEY (id)'
capture <<'SQL'
SELECT id, town, count(*) FROM parcel GROUP BY ROLLUP (town, id) ORDER BY id DESC LIMIT 3;
SELECT id, town, row_number() OVER (ORDER BY id) FROM parcel GROUP BY ROLLUP (town, id);
SELECT DISTINCT ON (id) id, town FROM parcel GROUP BY ROLLUP (town, id) ORDER BY id;
SQL
change -c "DO \$\$ BEGIN EXECUTE format('ALTER DATABASE %I SET enable_hashagg = off', current_database()); END \$\$"
no_false_alarm 3
