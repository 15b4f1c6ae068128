# An unchanged clone gives no regression. A table whose last rows do not follow from the row changes is named, and not compared.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE rate (id int PRIMARY KEY, cents int); INSERT INTO rate VALUES (0, 0)'
backup; start_without_copy
{ trigger echo 'ALTER TABLE rate SET UNLOGGED;'
  echo 'INSERT INTO rate SELECT id, id FROM generate_series(1, 100) AS id;'
  trigger echo 'ALTER TABLE rate SET LOGGED;'
  echo 'SELECT count(*) FROM rate;'; } | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the client failed"
stop
recover lsn "$(recover_to lsn)"
adopt
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent" or .verdict == "inconclusive"' "$W/run.json" >/dev/null ||
  fail "an unchanged clone gives $(jq -c '[.verdict // .error, .mismatches, .final_state, .reason]' "$W/run.json")"
