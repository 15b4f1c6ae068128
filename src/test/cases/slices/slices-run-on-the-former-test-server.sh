# A cluster has two test servers of production's version. `up --test URL` "changes the test server" to PostgreSQL 18, and says nothing of the second.
# `replay --slices 2` then runs one slice on version 15, and is `consistent`, though 18 answers a statement differently. No output names a server.
# Right: `regressions`, or a refusal or `inconclusive` that names the unlike servers. Promises: B2, L1 and O8.
# Cause: UpCommand.newOtherTests keeps `test2` when fewer URLs are given, and a sliced run never compares its servers' versions or settings.
. "$CASES_LIB"
SECOND=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres NEWER=postgresql://postgres@127.0.0.1:$((PORT + 93))/postgres
before_start() { pg "$P15/initdb" -A trust -N -E UTF8 --locale=C -D "$W/second" >/dev/null; pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null; }
after_finish() { pg "$P15/pg_ctl" -s -D "$W/second" -m immediate stop; pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
start_server "$P15" second $((PORT + 92)); start_server "$P18" newer $((PORT + 93))
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
trigger r up --test "$SERVER" --test "$SECOND" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
{ repeat 40 'INSERT INTO t VALUES (@)'; echo "SELECT '1_000'::int;"; } >"$W/load.sql"
capture -f "$W/load.sql"
r up --test "$NEWER" >"$W/up.log" 2>&1
case $? in 0) ;; 2 | 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/up.log")" ;; esac
expect 'regressions|inconclusive|refused' --slices 2
