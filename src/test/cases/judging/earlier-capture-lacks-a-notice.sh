# Release 4776682 captures a CREATE INDEX IF NOT EXISTS that is skipped, and keeps no notice. The test database lacks the index.
# Right: at best `inconclusive`, and `consistent` with no change. Promises B2, O12.
. "$CASES_LIB"
old=$(old_release 4776682) new=$REPRISE
REPRISE=$old/reprise
servers; setup -c 'CREATE TABLE parcel (id int); CREATE INDEX by_id ON parcel (id)'
capture -c 'CREATE INDEX IF NOT EXISTS by_id ON parcel (id)'
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
change -c 'SELECT 1'; expect consistent
change -c 'DROP INDEX by_id'; expect inconclusive
