# A table lives only within the capture, and gets a drawn value that no probe sees. A slice ends while it is there.
# Right: its rows differ at that cut, and that is no regression.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE SEQUENCE seat_number'
capture < <(
  echo "CREATE TABLE seat (number int DEFAULT nextval('seat_number') CHECK (number < 100)); INSERT INTO seat DEFAULT VALUES;"
  repeat 20 'SELECT @'
  echo 'DROP TABLE seat;'
)
expect 'consistent|inconclusive' --slices 2
jq -e '.slices == 2 and .attempts == 1 and .undecidable <= 1' "$W/run.json" >/dev/null || fail "$(cat "$W/run.json")"
