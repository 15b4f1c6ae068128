# Right: a resumed run keeps the options that it began with, so the loss costs only time.
# Takes: an ordinary fault: a replay with --trust is stopped, its test server restarts, and the printed `replay NAME --resume` is run.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
cp "$("$OLD/pg_config" --pkglibdir)/fuzzystrmatch.so" "$W/inhouse.so" || fail "set-up: no library"
setup -c "CREATE FUNCTION sounds_like(text) RETURNS text LANGUAGE c IMMUTABLE STRICT AS '$W/inhouse', 'soundex'" \
  -c 'CREATE TABLE t (id int PRIMARY KEY, name text, sound text)'
repeat 20 "INSERT INTO t VALUES (@, 'Robert', sounds_like('Robert')); SELECT sounds_like(name), sound FROM t WHERE id = @" >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --trust sounds_like --until 30 >"$W/first.log" 2>&1
grep -q 'reprise replay c --resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
restart() { pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop; start_server "$NEW" test "$TP"; }
trigger restart
(expect consistent --resume) >"$W/seen" || fail "$(cat "$W/seen") on an unchanged server: $(jq -c '{mismatches, undecidable, final_state}' "$W/run.json")"
