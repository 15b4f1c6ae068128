# The test server's pg_hba.conf confines a user by its group or by a pattern, and the run is `consistent`. A pattern for other users makes it `inconclusive`.
# Right: the other way round, and addresses that merely belong to another site do no harm. Promise B2.
# Cause: addresses were not looked at, and a pattern counted for every user.
. "$CASES_LIB"
NEW=$P18
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE staff; CREATE ROLE clerk LOGIN IN ROLE staff'; done
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT 1'
under() {
  printf 'host all %s\n' 'postgres 127.0.0.1/32 trust' "${@:2}" >"$W/test/pg_hba.conf"
  pg "$NEW/pg_ctl" -s -D "$W/test" reload
  out=$(expect "$1") || fail "under ${*:2}: $out"
}
under inconclusive '+staff 127.0.0.2/32 trust'
under inconclusive '/^[[:lower:]]+k$ ::1/128 trust' '/^backup 127.0.0.0/8 trust'
under consistent '/^backup all reject' 'clerk 127.0.0.2/32 trust' '+staff 127.0.0.0/8 trust'
under consistent 'all 127.0.0.2/32 trust'
