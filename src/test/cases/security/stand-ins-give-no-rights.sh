# A user who has no right on a sequence calls the test database's stand-ins for nextval on it.
# Right: both are denied, and an identity column still works for that user.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE SEQUENCE closed; CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY); GRANT INSERT ON t TO clerk'
cluster; start; q "${GW/postgres@/clerk@}" -c 'INSERT INTO t DEFAULT VALUES'; stop
expect consistent
q "${TGW/postgres@/clerk@}" -c "SELECT reprise.nextval('closed', true)" -c "SET reprise.run = 'any'" \
  -c "SELECT set_config(reprise.slot('closed', ''), '77', true), reprise.redraw('closed', 1)" >/dev/null 2>&1
[ "$(q "$TGW" -c 'SELECT is_called FROM closed')" = f ] || fail "clerk moved the sequence to $(q "$TGW" -c 'SELECT last_value FROM closed')"
