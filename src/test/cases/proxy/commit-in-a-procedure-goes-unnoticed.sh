# Right: a CALL that commits inside makes a gap, or else replays with no mismatch on an unchanged server.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE SCHEMA tenant;
CREATE TABLE batches (n int PRIMARY KEY);
CREATE PROCEDURE upkeep(path text) LANGUAGE plpgsql AS $$ BEGIN
  IF path <> '' THEN PERFORM set_config('search_path', path, false); END IF;
  FOR n IN 1..3 LOOP INSERT INTO public.batches VALUES (n); COMMIT; PERFORM pg_sleep(1); END LOOP;
END $$;
SQL
cluster; start
path=; [ "${CAUSE:-}" != path ] || trigger declare -g path=tenant
q "$GW" -c "CALL upkeep('$path')" & caller=$!
await activity "wait_event = 'PgSleep' AND query ^@ 'CALL upkeep'"
[ "${CAUSE:-}" = path ] || trigger q "$GW" -c 'CREATE TEMP TABLE scratch (n int)'
wait "$caller" || fail "set-up: the call failed"
r capture stop c >"$W/stop.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/stop.log")" ;; esac
expect 'consistent|inconclusive|regressions'
[ "$got" != regressions ] || fail "the call committed three times, the capture is complete, and an unchanged server gives regressions ($(r mismatches "$(jq -r .run "$W/run.json")" | jq -rs '.[0].actual.sql_state'))"
