# `adopt` loses its session while it digests the clone. Someone updates a row there, and `adopt` is run again.
# Right: that is no regression. Promises B3, R8.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE account (id int PRIMARY KEY, cents int); INSERT INTO account VALUES (1, 100)' -c 'CREATE TABLE big AS SELECT id, md5(id::text) FROM generate_series(1, 1000000) AS id'
backup; start_without_copy
q "$GW" -c 'SELECT cents FROM account' -c 'INSERT INTO account VALUES (2, 5)' >/dev/null
stop
recover lsn "$(recover_to lsn)"
"$REPRISE" adopt c >"$W/first.log" 2>&1 &
first=$!
q "$SERVER" -v ON_ERROR_STOP=1 <<'SQL' || fail "set-up: adopt digested nothing"
SET statement_timeout = '200s';
DO $$BEGIN LOOP
  -- All its sessions there, since one that has just done its last piece is not missed.
  PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'app' AND backend_type = 'client backend'
    AND EXISTS (SELECT FROM pg_stat_activity WHERE datname = 'app' AND state = 'active' AND query ~ 'hashtextextended.ROW.*big');
  EXIT WHEN FOUND;
  PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
END LOOP; END$$;
SQL
! wait "$first" || fail "set-up: the fault came too late"
trigger q "$CLONE" -c 'UPDATE account SET cents = 0'
adopt
if [ -n "${CONTROL:-}" ]; then expect consistent; exit; fi
expect inconclusive
jq -e '.reason | contains("may have been edited")' "$W/run.json" >/dev/null || fail "another reason: $(jq .reason "$W/run.json")"
