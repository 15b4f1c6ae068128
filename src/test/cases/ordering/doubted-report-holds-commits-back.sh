# A slow query in a block needs only its snapshot before later commits, even if it is in doubt.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE haul (id int PRIMARY KEY, kg numeric); INSERT INTO haul VALUES (1, 1);
  CREATE FUNCTION slow_to_run(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2); RETURN \$1; END'"
total=sum; trigger eval total=max
cluster; start
q "$GW" -c 'BEGIN READ ONLY' -c "SELECT $total(kg * slow_to_run(id)) FROM haul" -c COMMIT >/dev/null &
sleep 0.3; repeat 50 'UPDATE haul SET kg = @ WHERE id = 1' | q "$GW"; wait $!
stop; expect consistent
r capture export c >"$W/export"
grep -q '"snapshot_node": true' "$W/export" || fail "commits wait for the end of the report"
