# EXPLAIN VERBOSE of a query on a view that calls dblink.
# Right: a password that the base has blanked in a view is in no result of the capture either.
. "$CASES_LIB"
servers
setup -c 'CREATE EXTENSION dblink' -c "CREATE VIEW stock AS SELECT * FROM dblink('host=/nowhere user=sync password=MadeUpInView', 'SELECT 1') AS remote (units int)"
verbose=VERBOSE; [ -z "${CONTROL:-}" ] || verbose=
capture -c "EXPLAIN $verbose SELECT * FROM stock"
grep -q 'Function Scan' "$W/client.out" || fail "set-up: the client got no plan"
expect 'consistent|inconclusive'
seq 3 | xargs -n1 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
leaks=$(grep -rl MadeUp "$W/explained" "$W/cluster/reports/" | sed 's#.*/##' | xargs)
[ -z "$leaks" ] || fail "the capture holds the view's password, which shows in: $leaks"
