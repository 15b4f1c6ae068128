# Both servers ask a user for a password, and the test server has had another one since before the restore. The run is `consistent`.
# Right: `inconclusive`, since that user's clients are locked out. CONTROL=1 changes the password after the restore.
# Cause: a capture holds no credentials, and two servers salt one password differently.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { printf 'host all %s\n' 'postgres 127.0.0.1/32 trust' 'clerk 127.0.0.1/32 scram-sha-256' | tee "$W/production/pg_hba.conf" >"$W/test/pg_hba.conf"; }
servers
setup -c "CREATE ROLE clerk LOGIN PASSWORD 'old'"; q "$SERVER" -c "CREATE ROLE clerk LOGIN PASSWORD '$(when new old)'"
cluster; GW=${GW/postgres@/clerk:old@}
capture -c 'SELECT 1'
grep -qx 1 "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
change -c 'SELECT 1'; [ -z "${CONTROL:-}" ] || q "$SERVER" -c "ALTER ROLE clerk PASSWORD 'new'"
expect inconclusive
