# Cores: 4, exclusive
# A slow query in a block needs only its snapshot before later commits, so a paced replay should keep time.
# That holds for one that is in doubt too.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE haul (id int PRIMARY KEY, kg numeric); INSERT INTO haul VALUES (1, 1);
  CREATE FUNCTION slow_to_run(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2); RETURN \$1; END'"
total=sum; trigger eval total=max
cluster; start
q "$GW" -c 'BEGIN READ ONLY' -c "SELECT $total(kg * slow_to_run(id)) FROM haul" -c COMMIT >/dev/null &
sleep 0.3; repeat 50 'UPDATE haul SET kg = @ WHERE id = 1' | q "$GW"; wait $!
stop; SPEED=1 expect consistent
late=$(jq .speed.behind_schedule.p50_micros "$(dirname "$(jq -r .report "$W/run.json")")/report.json")
[ "$late" -lt 700000 ] || fail "the updates were $late microseconds late"
