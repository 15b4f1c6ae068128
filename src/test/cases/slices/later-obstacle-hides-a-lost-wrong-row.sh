# Right: wrong rows in a lost database give at best `inconclusive`.
# Takes: an ordinary fault: one lost connection, in a capture that later writes to an unlogged table.
. "$CASES_LIB"
NEW=$P18
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE rate (id int PRIMARY KEY, factor text); CREATE TABLE t (id int PRIMARY KEY); CREATE UNLOGGED TABLE cache (id int)'
# PostgreSQL 16 changed the scale of this power.
{ echo 'INSERT INTO rate VALUES (1, (10.0 ^ -18)::text);'; repeat 40 'INSERT INTO t VALUES (@)'; trigger echo 'INSERT INTO cache VALUES (1);'; } >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --until 50 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
(expect 'regressions|inconclusive' --resume) >"$W/seen" || fail "$(cat "$W/seen"), although PostgreSQL 18 wrote another row than 15"
