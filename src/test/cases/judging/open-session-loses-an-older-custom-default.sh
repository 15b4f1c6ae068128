# The database gives app.rate. A session's role gets another value after its login, and before the start.
# Right: no mismatch on an unchanged server. Promise B3.
. "$CASES_LIB"
servers
setup -c "CREATE ROLE app LOGIN; ALTER DATABASE app SET app.rate = '5'" \
  -c "CREATE FUNCTION price(n int) RETURNS int LANGUAGE sql STABLE AS \$\$SELECT n * current_setting('app.rate')::int\$\$"
cluster
mkfifo "$W/in"
q "${GW/postgres@/app@}" <"$W/in" >"$W/client.out" 2>&1 &
exec 7>"$W/in"
echo 'SELECT price(1);' >&7
await grep -qx 5 "$W/client.out"
trigger setup -c "ALTER ROLE app SET app.rate = '7'"
start
echo 'SELECT price(2);' >&7
await grep -qx 10 "$W/client.out"
exec 7>&-
stop; r roles >/dev/null 2>&1
expect consistent
