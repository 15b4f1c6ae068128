# A job that bypasses the gateways tries to insert a duplicate, and fails. A migration drops the key, so that insert would now succeed.
# Right: `inconclusive` until that part is accepted, and `consistent` with no change. CONTROL=1 sends the insert through the gateway.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE seat (id int PRIMARY KEY, place int CONSTRAINT once UNIQUE); INSERT INTO seat VALUES (1, 1)'
cluster; start
q "$(when "$DIRECT" "$GW")" -c 'INSERT INTO seat VALUES (2, 1)' 2>/dev/null && fail "set-up: the duplicate was stored"
q "$GW" -c 'SELECT * FROM seat' >/dev/null; stop
expect consistent
change -c 'ALTER TABLE seat DROP CONSTRAINT once'; expect "$(when inconclusive regressions)"
[ -z "${CONTROL:-}" ] || exit 0
cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted.txt"
grep -q 'the writes to public.seat that passed no gateway' "$W/accepted.txt" || fail "the part is not named: $(summary)"
change -c 'ALTER TABLE seat DROP CONSTRAINT once'; expect consistent --accept "$W/accepted.txt"
