# A job bypasses the gateways, updates no row, and leaves. A change drops the column that it sets, and the run is `consistent`.
# Right: any other verdict. CONTROL=1 sends the update through the gateway.
# Cause: such a write leaves nothing in the WAL, and its session is gone by the stop.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE seat (id int PRIMARY KEY, place int)'
cluster; start
q "$(when "$DIRECT" "$GW")" -c 'UPDATE seat SET place = 2'
gone() { ! activity "query LIKE 'UPDATE%'"; }; await gone
q "$GW" -c 'SELECT id FROM seat' >/dev/null; stop
change -c 'ALTER TABLE seat RENAME place TO spot'; expect 'regressions|inconclusive'
