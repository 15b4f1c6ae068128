# A client runs ALTER SEQUENCE … CACHE 20 during a capture, and two sessions then insert rows with serial keys. The replay on the unchanged server gives
# them other keys, and ends as `regressions`. Right: no mismatch, and no regression. Promise: B3. CONTROL=1 sets CACHE 1.
# Cause: the start decides which sequences' draws can be counted by their block reads. A value from the cache reads no block, so the probes report
# too few draws, and objects/Values.recoverDraws believes them.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE orders (id serial PRIMARY KEY, n int); INSERT INTO orders (n) VALUES (1), (2)'
cluster
start
cache=$(trigger echo 20)
q "$GW" -c "ALTER SEQUENCE orders_id_seq CACHE ${cache:-1}"
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
for n, session in enumerate([a, b, a, b]):
    session.execute("INSERT INTO orders (n) VALUES (%s)", [n])
a.execute("SELECT * FROM orders ORDER BY id")
PY
stop
no_false_alarm 0
