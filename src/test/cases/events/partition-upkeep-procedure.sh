# pgpartman/pg_partman 549, 421: a scheduler calls a procedure each hour that adds missing partitions, and commits after each table. Here none is missing, so it writes nothing.
# Right: the capture is usable.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE reading (week int, n int) PARTITION BY LIST (week); CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1)' \
  -c "CREATE PROCEDURE upkeep(last int) LANGUAGE plpgsql AS \$\$ BEGIN FOR w IN 1..last LOOP
    IF to_regclass('reading_' || w) IS NULL THEN EXECUTE format('CREATE TABLE %I PARTITION OF reading FOR VALUES IN (%L)', 'reading_' || w, w); END IF;
    $(when 'COMMIT;' '') END LOOP; END \$\$"
capture -c 'INSERT INTO reading VALUES (1, 1)' -c 'CALL upkeep(1)' -c 'SELECT sum(n) FROM reading'
passes
[ -z "${CONTROL:-}" ] || exit 0
# It is not run, so it vouches for no change.
change -c 'CREATE OR REPLACE PROCEDURE upkeep(last int) LANGUAGE sql AS $$ DELETE FROM reading $$'
expect inconclusive
