# Right: two sessions that both run CREATE TABLE IF NOT EXISTS give no mismatch on an unchanged server. The loser gets 42P07.
# Takes: plain use: workers that make the day's partition on demand, or instances that start together.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE event (day int, note text) PARTITION BY LIST (day)'
clients <<'PY'
make = 'CREATE TABLE IF NOT EXISTS event_1 PARTITION OF event FOR VALUES IN (1)'
threading.excepthook = lambda failure: print(failure.exc_value.sqlstate)
start()
run(a, 'BEGIN', make)
if not TRIGGER: run(a, 'COMMIT')
loser = behind(b, make)
if TRIGGER: run(a, 'COMMIT')
loser.join()
run(b, "INSERT INTO event VALUES (1, 'a')")
PY
# Nothing is changed. Only a run that restores the base itself, on production's version, excuses the error.
change -c 'SELECT 1'
expect 'consistent|inconclusive'
