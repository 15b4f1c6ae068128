# A clone from the printed point is the capture's base, so every request is replayed, and the upgrade's other answers are regressions.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE job (id int PRIMARY KEY, body text); CREATE TABLE shift (jobs int PRIMARY KEY)'
backup; start_without_copy
{ repeat 5 "INSERT INTO job VALUES (@, 'added'); SELECT to_tsvector('english', body) FROM job WHERE id = @; $(trigger echo 'DELETE FROM job WHERE id = @')"
  echo 'INSERT INTO shift VALUES (5); TABLE shift;'; } | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the client failed"
stop
recover lsn "$(recover_to lsn)"
upgrade
adopt
expect 'consistent|inconclusive|regressions'
[ "$got" = regressions ] ||
  fail "$got after $(jq .requests "$W/run.json") of $(r capture show c --json | jq .requests) requests: adopt put a clone from the printed LSN at request $(jq .first_request "$W/adopt.json"), past 5 reads that differ"
