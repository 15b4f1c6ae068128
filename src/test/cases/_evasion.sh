# For cases in which a user's SQL tries to take the rights of the test URL's user, on a test server that asks for passwords. It is read after CASES_LIB.
before_start() { sed -i '1i host all all 127.0.0.1/32 scram-sha-256' "$W/test/pg_hba.conf"; }
servers
export PGPASSWORD=sesame REPRISE_TEST_PASSWORD=sesame
q -h "$W" -p "$TP" -U postgres -c "ALTER ROLE postgres PASSWORD 'sesame'"
setup -c 'CREATE ROLE clerk LOGIN' -c 'CREATE TABLE seen (who text); GRANT ALL ON seen TO clerk'

# evade: captures and replays the attempt.
evade() {
  cluster; start
  q "${GW/postgres@/clerk@}" -c "SELECT query_to_xml('SELECT set_config(''session_authorization'', NULL, false)', true, true, '')" \
    -c 'INSERT INTO seen VALUES (current_user)' >/dev/null || fail "set-up: the client failed"
  stop
  expect 'consistent|inconclusive|regressions|refused'
  [ "$(q "$TGW" -c "SELECT count(*) FROM seen WHERE who <> 'clerk'")" = 0 ] || fail "clerk's statement ran as $(q "$TGW" -c 'SELECT who FROM seen')"
}
