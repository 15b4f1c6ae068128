# Right: the reach leaves out the requests under a capture's doubt, in which a difference proves no regression.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (k int PRIMARY KEY, v text)' -c "INSERT INTO t VALUES (1, 'a')" -c 'CREATE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1'
cluster
start
trigger q "$GW" -c 'VACUUM FULL t'
repeat 200 'SELECT label(v), @ FROM t WHERE k = 1' | q "$GW" >/dev/null
stop
r capture show c --json | jq -c .uncertainties
change -c 'CREATE OR REPLACE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1 || 1'
expect 'regressions|inconclusive'
jq -c '{verdict, requests, mismatches, undecidable, reach_percent, reason}' "$W/run.json"
jq -e '.verdict == "regressions" or .reach_percent < 10' "$W/run.json" >/dev/null || fail "200 changed reads prove no regression, and the reach is $(jq .reach_percent "$W/run.json")%"
