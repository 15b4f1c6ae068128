# One cluster only records. Another, with production gone, takes the capture and its roles from a file, and replays it on 18 with a control.
# A lab whose test URL leads to production, which has been restarted, changes nothing there.
# Cluster: cold
. "$CASES_LIB"; . "${CASES_LIB%/*}/_exits.sh"
NEW=$P18 SPARE=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres
export REPRISE_PASSPHRASE=sesame
before_start() { pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/control" >/dev/null; }
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/control" -m immediate stop; }
servers; start_server "$OLD" control $((PORT + 92))
setup -c "CREATE ROLE readers; CREATE ROLE shop LOGIN IN ROLE readers; ALTER ROLE shop SET TimeZone = 'Asia/Tokyo'" \
  -c 'CREATE TABLE t AS SELECT now() AS at; GRANT SELECT ON t TO readers'

first_up --production "$DIRECT"
exits 0 r check
GW=${GW/postgres@/shop@}
capture -c 'TABLE t' -c "SELECT '1_000'::int"
exits 2 r replay c
grep -q 'capture pack' "$W/out" || fail "replay said: $(tail -1 "$W/out")"
exits 0 r status
exits 0 r capture pack c "$W/file"
exits 0 r capture delete c
exits 0 r down
rm -r "$W/cluster"

pg "$OLD/pg_ctl" -s -D "$W/production" stop; start_server "$OLD" production "$PP"
first_up --test "$DIRECT"
exits 0 r capture unpack "$W/file"
exits 3 r roles
expect refused
pg "$OLD/pg_ctl" -s -D "$W/production" stop; rm -r "$W/production"

exits 0 r up --test "$SERVER" --control "$SPARE"
exits 2 r capture start d
exits 0 r roles
exits 0 r check
exits 0 r status
expect regressions
jq -e '.mismatches == 1 and (.reason | contains("explains none"))' "$W/run.json" >/dev/null || fail "the control did not check it: $(cat "$W/run.json")"
exits 0 r clean
exits 0 r down
