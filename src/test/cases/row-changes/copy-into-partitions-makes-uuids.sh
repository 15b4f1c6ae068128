# A COPY makes a random default for rows that go to two partitions by turns. The row changes do not show in which order.
# Right: no mismatch on an unchanged server.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE visit (n int PRIMARY KEY, token uuid DEFAULT gen_random_uuid()) PARTITION BY HASH (n)' \
  -c 'CREATE TABLE visit_0 PARTITION OF visit FOR VALUES WITH (MODULUS 2, REMAINDER 0)' \
  -c 'CREATE TABLE visit_1 PARTITION OF visit FOR VALUES WITH (MODULUS 2, REMAINDER 1)'
seq 20 >"$W/rows"
capture -c "\\copy visit (n) FROM '$W/rows'" -c 'SELECT * FROM visit ORDER BY n'
[ "$(wc -l <"$W/client.out")" = 20 ] || fail "set-up: $(head -1 "$W/client.out")"
no_false_alarm 2
