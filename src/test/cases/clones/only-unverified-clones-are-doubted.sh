# A change is a regression on an untouched clone that has crashed and been upgraded. On a clone that committed something before
# its upgrade it is not, until a replay on that very clone has had no difference.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy; work; q "$GW" -c 'SELECT cents = NULL FROM account WHERE id = 1' >/dev/null; stop
change() { q "$SERVER" -c "ALTER SYSTEM SET transform_null_equals = $1" -c 'SELECT pg_reload_conf()' >/dev/null; }
recover lsn "$(recover_to lsn)"
pg "$OLD/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$OLD" test "$TP"
upgrade; use_ids 3; adopt
change on; expect regressions
change off; expect consistent
rm -r "$W/older"
recover lsn "$(recover_to lsn)"; use_ids 1; upgrade; adopt
grep -q 'may be edits' "$W/adopt.log" || fail "no warning"
change on; expect inconclusive
jq -e '.reason | contains("may have been edited")' "$W/run.json" >/dev/null || fail "another reason: $(jq .reason "$W/run.json")"
change off; expect consistent
change on; expect regressions
