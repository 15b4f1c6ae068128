# Right: a write past the gateways is applied as rows, and the run is consistent.
# Takes: plain use on version 18: a direct update of a table with no key, REPLICA IDENTITY FULL and a virtual column.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE stock (item int, units int, pairs int $(trigger echo 'GENERATED ALWAYS AS (units / 2)'))" \
  -c 'ALTER TABLE stock REPLICA IDENTITY FULL; INSERT INTO stock VALUES (1, 2)'
cluster; start
setup -c 'UPDATE stock SET units = 4'
q "$GW" -c 'TABLE stock' >/dev/null
stop
expect 'consistent|inconclusive|regressions'
[ "$got" = consistent ] || fail "$got: $(jq -r .reason "$W/run.json" | cut -c1-200)"
