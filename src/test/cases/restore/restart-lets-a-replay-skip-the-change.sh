# A function is changed after `restore`, and a plain `replay` begins while the test server is down. CONTROL=1 leaves it up.
# Right: neither that replay nor a `--resume` gives a verdict on a copy without the change.
. "$CASES_LIB"
servers
setup -c "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'"
capture -c 'SELECT fee()'
r plan c >/dev/null 2>&1
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
restored=
if [ -z "${CONTROL:-}" ]; then
  pg "$NEW/pg_ctl" -s -D "$W/test" stop
  "$REPRISE" replay c --speed max --json >"$W/first.json" 2>"$W/first.log" &
  first=$!
  has_begun() { grep -q preparing "$W/first.log" || [ -s "$W/first.json" ]; }
  await has_begun
  start_server "$NEW" test "$TP"
  wait "$first" && fail "the replay says $(jq -r .verdict "$W/first.json") without the change"
  expect 'refused|no replay of c has begun.*' --resume
fi
expect refused
