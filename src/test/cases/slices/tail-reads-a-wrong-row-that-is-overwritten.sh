# A slice writes a row that version 18 computes otherwise. While one of its transactions is still open, a request from behind the cut reads that row,
# and another overwrites it. So the slice's last rows are right, and the next slice reads production's. Right: not `consistent`. Promise L2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
NEW=$P18
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval, quarter int); INSERT INTO invoice VALUES (1, '$(when -5 5) months'); CREATE TABLE marker (id int PRIMARY KEY)"
clients <<'PY'
start()
run(a, 'UPDATE invoice SET quarter = extract(quarter FROM late)', 'BEGIN', 'INSERT INTO marker VALUES (1)')
run(b, 'SELECT quarter FROM invoice', 'UPDATE invoice SET quarter = 4')
run(a, 'UPDATE invoice SET late = NULL', 'COMMIT')
run(b, *['SELECT 1'] * 5)
PY
marker=$(r capture export c 2>/dev/null | grep -an marker | head -1 | cut -d: -f1)
[ -n "$marker" ] || fail "set-up: no marker"
expect "$(when inconclusive consistent)" --from 1 --until "$marker"
jq -e '.mismatches == 0 and .final_state == "equal"' "$W/run.json" >/dev/null || fail "set-up: the slice itself shows it"
trigger grep -q 'differed when it ran after those from 1' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
