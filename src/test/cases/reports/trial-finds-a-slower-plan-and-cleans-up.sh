# The candidate is a third server, which the cluster does not know, and whose settings forbid the index.
# Right: a trial says no go, blames the plan, and shows no value. It leaves no copy and only two runs, also when interrupted.
# Cluster: cold
# Cores: 4
. "$CASES_LIB"
servers
after_finish() { pg "$NEW/pg_ctl" -s -D "$W/candidate" -m immediate stop; }
pg "$NEW/initdb" -A trust -N -E UTF8 --locale=C -D "$W/candidate" >/dev/null
start_server "$NEW" candidate $((PORT + 92)) '-c enable_indexscan=off -c enable_bitmapscan=off'
CANDIDATE=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres
setup -c "CREATE TABLE parcel AS SELECT i AS id, 'secret' || i AS code FROM generate_series(1, 100000) i" -c 'CREATE INDEX ON parcel (code)' -c ANALYZE
capture < <(repeat 60 "SELECT id FROM parcel WHERE code = 'secret@'")
copies() { for url in "$SERVER" "$CANDIDATE"; do q "$url" -c "SELECT datname FROM pg_database WHERE datname ~ 'reprise'"; done; }
holds() { jq -e "$1" "$W/trial.json" >/dev/null || fail "not so: $1 in $(cat "$W/trial.json")"; }

r trial c --baseline "$SERVER" --candidate "$DIRECT" >"$W/out" 2>&1
[ $? = 3 ] && grep -q "production's own server" "$W/out" || fail "production was not refused: $(cat "$W/out")"

r trial c --baseline "$SERVER" --candidate "$CANDIDATE" --speed max --json >"$W/trial.json" 2>"$W/trial.log"
[ $? = 1 ] || fail "no no-go: $(cat "$W/trial.json" "$W/trial.log")"
holds '.candidate.answers.verdict == "consistent"'
holds '.speed.statements[0] | (.statement | test("parcel")) and .diagnosis.plan_changed'
holds 'any(.differences[]; .what == "the setting enable_indexscan")'
! grep -l secret "$W/trial.json" "$(jq -r .report "$W/trial.json")" || fail "a value is shown"
[ -z "$(copies)" ] || fail "left behind: $(copies)"
[ "$(r runs --json | jq length)" = 2 ] || fail "runs are left: $(r runs)"

"$REPRISE" trial c --baseline "$SERVER" --candidate "$CANDIDATE" --speed 0.001 >"$W/out" 2>&1 &
trial=$!
timed() { r runs --json | jq -e 'length == 5' >/dev/null; }
await timed
kill "$trial"
wait "$trial"
[ $? = 4 ] && grep -q interrupted "$W/out" || fail "the interrupt: $(cat "$W/out")"
[ -z "$(copies)" ] || fail "left behind after the interrupt: $(copies)"
expect consistent
