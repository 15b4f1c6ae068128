# Right: after `--resume`, only a lost notification is named as lost.
# Takes: an ordinary fault: a stopped replay loses a connection, and is resumed.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
{ echo 'LISTEN news;'; repeat 20 "INSERT INTO t VALUES (@); NOTIFY news, '@'"; echo 'SELECT pg_sleep(2);'; } >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --until 40 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
trigger q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
expect 'consistent|inconclusive' --resume
! lost=$(grep -o '[0-9]* of the [^.;]* were not sent' "$W/run.json") || fail "an unchanged server sent them all, and the verdict says: $lost"
