# Three importers take turns, each transaction lasts 16 s, and the start is given five minutes. A new slot waits for two generations of them.
# Right: row changes are recorded, and a job's write is no gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE manifest (id serial PRIMARY KEY, importer int); CREATE TABLE tariff (id int PRIMARY KEY, cents int); INSERT INTO tariff VALUES (1, 100)'
cluster
importer() { until [ -e "$W/enough" ]; do q "$GW" -c BEGIN -c "INSERT INTO manifest (importer) VALUES ($1)" -c "\\! sleep $(when 16 1)" -c COMMIT; done; }
for i in 1 2 3; do importer $i & sleep "$(when 5.3 0.3)"; done
r capture start c --wait 300 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
touch "$W/enough"; grep 'row changes' "$W/start.log"
setup -c 'UPDATE tariff SET cents = 120'; q "$GW" -c 'TABLE tariff' >/dev/null
wait
r capture stop c >"$W/stop.log" 2>&1 || fail "no transaction lasted 20 s, and the capture has no row changes, and so a gap"
