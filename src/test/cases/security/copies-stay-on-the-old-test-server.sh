# The upgrade recipe moves the test URL from the old server to the new. After that, `capture delete` and `clean`
# succeed and say nothing, while full copies of production stay on the old server.
. "$CASES_LIB"
after_finish() { pg "$P15/pg_ctl" -s -D "$W/second" -m immediate stop; }
servers
pg "$P15/initdb" -A trust -N -E UTF8 --locale=C -D "$W/second" >/dev/null
start_server "$P15" second $((PORT + 92))
setup -c "CREATE TABLE customer AS SELECT 'alice@customer.example'::text AS email"
capture -c 'SELECT email FROM customer'
expect consistent
r up --test "postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres" >/dev/null 2>&1
expect consistent
{ r capture delete c; r clean; } >"$W/clean.log" 2>&1
cat "$W/clean.log"
left=$(q "$SERVER" -c "SELECT string_agg(datname, ' ') FROM pg_database WHERE datname LIKE '%reprise%'")
[ -z "$left" ] || grep -q ":$TP" "$W/clean.log" || fail "production's rows are still on the first test server, and nothing said so: $left"
[ -z "$left" ] || fail "clean left these on the first test server: $left"
! grep -q ":$TP/" "$W/cluster/used-servers" || fail "the emptied server is still listed"

# One that does not answer is named, until its line is deleted.
r up --test "$SERVER" >/dev/null 2>&1
pg "$P15/pg_ctl" -s -D "$W/second" -m fast stop
r clean >"$W/clean.log" 2>&1
[ $? = 4 ] && grep -q ":$((PORT + 92))/.*used-servers" "$W/clean.log" || fail "clean does not name the server that it cannot reach: $(cat "$W/clean.log")"
sed -i "/:$((PORT + 92))\//d" "$W/cluster/used-servers"
r clean >"$W/clean.log" 2>&1 || fail "clean: $(cat "$W/clean.log")"
