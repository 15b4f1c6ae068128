# max_slot_wal_keep_size holds ten seconds' worth of WAL, and the server logs its running transactions only every 15 s.
# No transaction lasts a second, and the reader keeps up. Right: the row changes are kept.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "-c wal_level=logical -c max_slot_wal_keep_size=$(when 128MB 2GB)"
setup -c 'CREATE TABLE label (id serial PRIMARY KEY)' -c 'CREATE DATABASE other'
q "${DIRECT%/*}/other" -c 'CREATE TABLE page (body text)'
cluster
until [ -e "$W/enough" ]; do q "${DIRECT%/*}/other" -c "INSERT INTO page SELECT repeat('x', 1000) FROM generate_series(1, 15000)" -c 'TRUNCATE page'; sleep 0.8; done &
start; sleep 20; touch "$W/enough"; wait
setup -c 'INSERT INTO label DEFAULT VALUES'; q "$GW" -c 'TABLE label' >/dev/null
r capture stop c >"$W/stop.log" 2>&1 || { grep 'were lost' "$W/stop.log"; fail "with no long writer, the row changes were lost"; }
