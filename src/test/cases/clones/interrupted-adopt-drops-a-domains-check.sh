# A killed `adopt` that is run again leaves the clone with production's constraints, or refuses it. An unchanged clone gives no regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup <<'SQL'
CREATE FUNCTION is_plate(text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT length($1) = 7';
CREATE DOMAIN plate AS text CONSTRAINT valid CHECK (is_plate(VALUE));
CREATE TABLE driver (id int PRIMARY KEY, van plate);
CREATE TABLE parcel (id int PRIMARY KEY);
SQL
backup; start_without_copy
q "$GW" -c "INSERT INTO driver VALUES (1, 'bad')" -c 'SELECT count(*) FROM driver' -c 'INSERT INTO parcel SELECT generate_series(1, 150000)' >/dev/null 2>&1
stop
recover lsn "$(recover_to lsn)"
if [ -z "${CONTROL:-}" ]; then
  "$REPRISE" adopt c --in-place >"$W/first.log" 2>&1 &
  first=$!
  q "$SERVER" -c "SET statement_timeout = '100s'" -c "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE mode = ''RowExclusiveLock'' AND relation = $(q "$DIRECT" -c "SELECT 'parcel'::regclass::oid")) LOOP PERFORM pg_sleep(0.005); END LOOP; END'" || fail "set-up: adopt wrote no rows"
  kill "$first"
  ! wait "$first" || fail "set-up: the signal came too late"
fi
r adopt c --in-place >"$W/adopt.log" 2>&1 || { [ $? = 3 ] && exit 0; fail "adopt: $(tail -1 "$W/adopt.log")"; }
checks=$(q "$TGW" -c "SELECT count(*) FROM pg_constraint WHERE conname = 'valid'")
expect 'consistent|inconclusive|regressions' --no-restore
[ "$checks" = 1 ] && [ "$got" != regressions ] || fail "the second adopt succeeded, the domain has $checks checks, and the replay says $got"
