# pgpartman/pg_partman 705, PR 752: a scheduled job calls a function that makes next week's partition, which stays empty throughout the window.
# Right: an unchanged server can pass, and a changed function on another table is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE reading (week int, n int) PARTITION BY LIST (week); CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1)' \
  -c 'CREATE TABLE meter (id int PRIMARY KEY, units int); INSERT INTO meter SELECT g, g FROM generate_series(1, 9) g' -c 'CREATE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2' \
  -c "CREATE FUNCTION upkeep(last int) RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN FOR w IN 1..last LOOP
    IF to_regclass('reading_' || w) IS NULL THEN EXECUTE format('CREATE TABLE %I PARTITION OF reading FOR VALUES IN (%L)', 'reading_' || w, w); END IF; END LOOP; END \$\$"
{ when 'SELECT upkeep(2);' 'CREATE TABLE reading_2 PARTITION OF reading FOR VALUES IN (2);'
  repeat 9 'INSERT INTO reading VALUES (1, @); SELECT tariff(units) FROM meter WHERE id = @'; } >"$W/load.sql"
capture -f "$W/load.sql"
passes
caught -c 'CREATE OR REPLACE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
