# An unchanged clone gives no regression. A table that had deletes with no replica identity is named, and not compared.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE rate (id int PRIMARY KEY, cents int); INSERT INTO rate SELECT id, id FROM generate_series(1, 10) AS id'
backup; start_without_copy
{ trigger echo 'ALTER TABLE rate DROP CONSTRAINT rate_pkey;'
  echo 'DELETE FROM rate WHERE id > 5; INSERT INTO rate VALUES (20, 1);'
  trigger echo 'ALTER TABLE rate ADD PRIMARY KEY (id);'
  echo 'SELECT * FROM rate ORDER BY id;'; } | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the client failed"
stop
recover lsn "$(recover_to lsn)"
adopt
expect 'consistent|inconclusive'
