# An upgrade, and a job that writes past the gateways.
# Right: beside writes that are applied as rows, a change gives at best `inconclusive`. A new major version is such a change.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval, quarter int); INSERT INTO invoice VALUES (1, '-5 months')"
cluster; start
# Version 15 stores 0, and version 18 stores -2.
q "$(when "$DIRECT" "$GW")" -c 'UPDATE invoice SET quarter = extract(quarter FROM late)'
q "$GW" -c 'TABLE invoice' >/dev/null
stop; any
[ "$got" != consistent ] || fail "the job's write stores another value on version 18, and the run is consistent"
