# Two schemas have tables and keys of the same names. One loses the key behind a mended write, which must not end as `consistent`. Promise V18.
# Cause: definitions were told apart by their table's bare name, so the other schema's stood in for the lost one.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for s in a b; do setup -c "CREATE SCHEMA $s; CREATE TABLE $s.scan (id int PRIMARY KEY, code text CONSTRAINT once UNIQUE, at timestamptz)"; done
add() { echo "INSERT INTO a.scan VALUES ($1, md5(random()::text), clock_timestamp()) ON CONFLICT DO NOTHING"; }
capture -c "$(add 1)" -c "$(add 2)" -c 'SELECT count(*) FROM a.scan'
no_false_alarm 2; cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted"
change -c 'ALTER TABLE a.scan DROP CONSTRAINT once'; expect 'regressions|inconclusive' --accept "$W/accepted"
