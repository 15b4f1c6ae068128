# Right: `consistent` means that the test server gave production's result for every read. So the resume is refused, starts over, or is `inconclusive`.
# Takes: plain use: a run is stopped, `up --test` names a server of another version, and the run is resumed.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
# PostgreSQL 16 changed the scale of these powers.
{ repeat 10 'SELECT 10.0 ^ -18 + @'; repeat 40 'INSERT INTO t VALUES (@)'; } >"$W/load.sql"
capture -f "$W/load.sql"
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null
after_finish() { pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
start_server "$P18" newer $((PORT + 92))
how=
begin_on_the_former() { r replay c --speed max --until 50 >"$W/first.log" 2>&1; how=--resume; }
trigger begin_on_the_former
r up --test "postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres" >"$W/up.log" 2>&1 || { echo "up is refused: $(tail -1 "$W/up.log")"; exit 0; }
timeout 120 "$REPRISE" replay c --speed max --json $how >"$W/run.json" 2>"$W/run.log"
case $? in
  0) fail "consistent on PostgreSQL 18, although 10 reads differ there: $(jq -r .reason "$W/run.json")" ;;
  124) fail "the replay did not end in two minutes" ;;
esac
jq -c '{verdict, mismatches}' "$W/run.json"
