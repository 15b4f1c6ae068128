# A generated password with symbols, in a call of dblink.
# Right: the base has `password=…` blanked in a routine that reaches outside, whatever its characters.
. "$CASES_LIB"
servers
passwords=('$kMadeUpDollar' '%kMadeUpPercent' 'k&!MadeUpAmpersand'); [ -z "${CONTROL:-}" ] || passwords=(kMadeUpA kMadeUpB kMadeUpC)
setup -c 'CREATE EXTENSION dblink'
for i in 0 1 2; do
  setup -c "CREATE FUNCTION sync$i() RETURNS text LANGUAGE plpgsql AS \$body\$ BEGIN RETURN dblink_exec('host=/nowhere user=sync password=${passwords[i]}', 'ANALYZE'); END \$body\$"
done
capture -c 'SELECT 1'
change -c 'SELECT 1'
q "$TGW" -c "SELECT prosrc FROM pg_proc WHERE proname ~ '^sync[0-2]'" >"$W/restored"
grep -q user=sync "$W/restored" || fail "set-up: the restore lacks the code"
! grep -q MadeUp "$W/restored" || fail "the base, and so the test database, holds $(grep -o "password=[^']*MadeUp\w*" "$W/restored" | paste -sd' ')"
