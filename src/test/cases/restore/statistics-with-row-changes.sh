# Statistics call a function by its bare name, on a table with generated keys, mended writes and a write that bypasses the gateways.
# Right: `consistent` once those writes are accepted, and `regressions` for wrong final rows. A user's overloads are not called.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
setup -c "CREATE FUNCTION half(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n / 2'" \
  -c "CREATE FUNCTION zone(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT half(n)'" -c "$(fee 1)" \
  -c "CREATE FUNCTION hashtextextended(text, int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RAISE no_data_found; END'" \
  -c "CREATE FUNCTION concat(uuid) RETURNS text LANGUAGE plpgsql AS 'BEGIN RAISE no_data_found; END'" \
  -c 'CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int, at timestamptz, kind regclass); INSERT INTO t (n) VALUES (1), (2)' \
  -c "UPDATE t SET kind = 't'" -c 'CREATE STATISTICS zones ON (zone(n)) FROM t'
cluster; start
q "$GW" -c 'INSERT INTO t (n) VALUES (3)' -c 'UPDATE t SET at = coalesce(clock_timestamp()) WHERE n = 1' -c 'INSERT INTO t VALUES (coalesce(gen_random_uuid()), 4)'
q "$DIRECT" -c 'UPDATE t SET n = 5 WHERE n = 2'
q "$GW" -c 'SELECT id, n, at FROM t' -c 'INSERT INTO t (n) VALUES (fee())' >/dev/null
stop
no_false_alarm 2; cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted"
expect consistent --accept "$W/accepted"
change -c "$(fee 2)"; expect regressions
