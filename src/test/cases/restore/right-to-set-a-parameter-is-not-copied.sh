# Right: after `roles` and a clean `check`, an unchanged server gives no regression. What is not copied is named, and makes a difference inconclusive.
# Takes: plain use: GRANT SET ON PARAMETER, of version 15 and later.
. "$CASES_LIB"
servers
setup -c 'CREATE ROLE loader LOGIN; CREATE TABLE rate (id int PRIMARY KEY); GRANT ALL ON rate TO loader'
trigger setup -c 'GRANT SET ON PARAMETER session_replication_role TO loader'
cluster
r roles >"$W/roles.log" 2>&1 || fail "set-up: $(tail -1 "$W/roles.log")"
r check >"$W/check.log" 2>&1
! grep -q session_replication_role "$W/check.log" || exit 0
GW=${GW/postgres@/loader@}
capture <<'SQL'
SET session_replication_role = replica;
INSERT INTO rate VALUES (1);
SELECT count(*) FROM rate;
SQL
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict != "regressions"' "$W/run.json" >/dev/null ||
  fail "an unchanged server gives $(jq -c '[.verdict, .mismatches, .reason]' "$W/run.json")"
