# Right: what a bypassing job does to a partition and no replay can repeat is a doubt, from before any client has met it.
# Takes: a partition that comes and goes within a capture, or one with a default of its own.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10)'
cluster
doubted() {
  r capture delete c >/dev/null 2>&1; start; setup -c "$2"
  q "$GW" -c 'INSERT INTO scan_2 (id) VALUES (11)' -c 'TABLE scan' >/dev/null; setup -c "${3:-SELECT}"; stop
  expect inconclusive
  r capture show c --json | jq -r .doubt | grep -q "$1" || fail "the doubt does not say: $1"
}
doubted 'dropped a table' 'CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (10) TO (20)' 'DROP TABLE scan_2'
doubted public.scan_2 'CREATE TABLE scan_2 PARTITION OF scan (n DEFAULT 7) FOR VALUES FROM (10) TO (20)'
