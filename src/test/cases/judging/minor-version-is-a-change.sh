# Right: a minor upgrade is a change under test, so a write that it never ran is an untested part until it is accepted.
# Takes: plain use: a minor upgrade, and a job that bypasses the gateways.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=${TMPDIR:-/tmp}/reprise-postgresql-14/bin; OLD=$(when "${NEW%/bin}.12/bin" "$NEW")
servers "$ROWS"
setup -c 'CREATE TABLE rate (id int PRIMARY KEY, n numeric)'
cluster; start; setup -c 'INSERT INTO rate VALUES (1, 10.0 ^ 2)'; q "$GW" -c 'SELECT n FROM rate WHERE id = 1' >/dev/null; stop
expect "$(when inconclusive consistent)"
[ -z "${CONTROL:-}" ] || exit 0
jq -r .reason "$W/run.json" | grep -q 'the writes to public.rate that passed no gateway' || fail "the reason does not name the writes: $(summary)"
cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted.txt"
grep -q 'and was 14.12' "$W/accepted.txt" || fail "the list does not name the version"
expect consistent --accept "$W/accepted.txt"
