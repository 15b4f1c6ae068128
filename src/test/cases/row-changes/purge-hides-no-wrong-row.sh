# A job deletes hundreds of rows past the gateways, which a replay does in one statement. A client has updated one of them before.
# Right: `consistent`. If the test database gives that row another value, or lacks one of the rows, the purge does not hide that.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk'; done
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
setup -c "$(fee 5)" -c "CREATE TYPE size AS ENUM ('small', 'large')" -c 'CREATE TABLE parcel (n int, e size, sought int, PRIMARY KEY (n, e))' \
  -c "INSERT INTO parcel SELECT n, 'small', 0 FROM generate_series(1, 500) n" -c 'ALTER TABLE parcel OWNER TO clerk'
cluster; start
q "$GW" -c 'UPDATE parcel SET sought = fee() WHERE n = 300'
setup -c 'DELETE FROM parcel WHERE n > 10'
q "$GW" -c 'SELECT count(*) FROM parcel' >/dev/null
stop
expect consistent
caught -c "$(fee 6)"
grep -q 'deleted it.* had sought = ' "$W/run.json" || fail "the row is not named: $(jq .reason "$W/run.json")"
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'DELETE FROM parcel WHERE n = 400; SELECT 5'"
expect 'inconclusive|regressions'
grep -q 'could not be applied\|is missing' "$W/run.json" || fail "the missing row is not named: $(jq .reason "$W/run.json")"
