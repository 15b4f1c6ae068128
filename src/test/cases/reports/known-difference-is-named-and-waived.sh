# A monitoring query reads a column that PostgreSQL 17 removed.
# Right: the mismatch names its client and time. A waiver with a reason passes it and is named, and excuses nothing else.
. "$CASES_LIB"
NEW=$P18
servers
setup -c 'CREATE TABLE parcel AS SELECT 1 AS id'
cluster
start
q "$GW" -c 'SELECT * FROM parcel' >/dev/null
PGAPPNAME=exporter q "$GW" -c 'SELECT checkpoints_timed FROM pg_stat_bgwriter' -c 'SELECT checkpoints_req FROM pg_stat_bgwriter' -c 'SELECT random()' >/dev/null
stop
r replay c --speed max --label new >"$W/out" 2>&1
[ $? = 1 ] || fail "no regression: $(cat "$W/out")"
r mismatches new >"$W/all"
jq -se 'length == 2 and all(.user == "postgres" and .application == "exporter" and (now - (.time | sub("[.].*Z"; "Z") | fromdate) | fabs) < 400)' "$W/all" >/dev/null ||
  fail "not the client: $(cat "$W/all")"
exits() {
  r "${@:2}" >"$W/out" 2>&1
  [ $? = "$1" ] || fail "not $1: ${*:2}: $(cat "$W/out")"
}
jq -r .name "$W/all" >"$W/bare"
exits 2 report new --waive "$W/bare"
sed 's/$/ OPS-123/' "$W/bare" >"$W/waivers"
head -1 "$W/waivers" >"$W/one"
exits 1 report new --waive "$W/one"
exits 4 report new --waive "$W/waivers"
list=$(r report new --json | jq -r .undecidable_list)
exits 1 report new --accept "$list"
exits 0 replay c --speed max --waive "$W/waivers" --accept "$list"
[ "$(grep -c 'Waived.*OPS-123' "$W/out")" = 2 ] || fail "the verdict does not name both waivers: $(cat "$W/out")"
! grep -q '<failure\|<error' "$(dirname "$(sed -n 's/^Report: //p' "$W/out")")/junit.xml" || fail "the JUnit file still fails"
