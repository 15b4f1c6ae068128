# A COPY draws serial keys for rows that go to two partitions, and another session draws one meanwhile. The server writes them
# partition by partition, so the row changes are not in the order of the draws. Right: an unchanged server is `consistent`.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE visit (id bigserial PRIMARY KEY, n int) PARTITION BY HASH (id)' \
  -c 'CREATE TABLE visit_0 PARTITION OF visit FOR VALUES WITH (MODULUS 2, REMAINDER 0)' \
  -c 'CREATE TABLE visit_1 PARTITION OF visit FOR VALUES WITH (MODULUS 2, REMAINDER 1)'
cluster
start
sessions "$GW" <<'P' || fail "set-up: the client failed"
with a.copy('COPY visit (n) FROM STDIN') as copy:
    b.execute('INSERT INTO visit (n) VALUES (-1)')
    for n in range(20): copy.write_row([n])
P
q "$GW" -c 'SELECT * FROM visit ORDER BY id' >/dev/null
stop
expect consistent
