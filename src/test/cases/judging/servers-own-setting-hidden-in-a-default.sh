# A default such as a site's prefix with a UUID, and another value of that setting in the test server's configuration.
# Right: a changed setting that a generated default may read gives at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo "app.site = 'EU'" >>"$W/production/postgresql.conf"; echo "app.site = 'US'" >>"$W/test/postgresql.conf"; }
servers "$ROWS"
setup -c "CREATE TABLE parcel (id int PRIMARY KEY, code text DEFAULT current_setting('app.site') || '-' || $(when 'gen_random_uuid()' 'now()'))"
capture -c 'INSERT INTO parcel (id) VALUES (1) RETURNING code' -c 'SELECT left(code, 2) FROM parcel'
any
[ "$got" != consistent ] || fail "consistent, though production's codes begin with $(tail -1 "$W/client.out") and the test server's with $(q "$SERVER" -c 'SHOW app.site')"
