# A session has a PREPARE from before the start that it never executes, or with CONTROL=1 does. The change under test breaks it.
# Right: the run is not `consistent`, and quotes it.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 2)'
cluster
{ echo 'PREPARE monthly AS SELECT v FROM t;'
  echo "\\! $REPRISE capture start c >$W/start.log 2>&1"
  echo 'SELECT id FROM t;'
  [ -z "${CONTROL:-}" ] || echo 'EXECUTE monthly;'
} | q "$GW" >/dev/null
stop
change -c 'ALTER TABLE t RENAME v TO w'
if [ -n "${CONTROL:-}" ]; then expect regressions; exit; fi
expect inconclusive
jq -e '.reason | contains("PREPARE monthly")' "$W/run.json" >/dev/null || fail "the reason is: $(jq -r .reason "$W/run.json")"
