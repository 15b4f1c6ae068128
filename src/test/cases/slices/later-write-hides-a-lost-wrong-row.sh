# Right: a fault costs time, and never a right answer. A wrong row in a lost database gives at best `inconclusive`.
# Takes: an ordinary fault: one lost connection, and a later update of another column of the wrong row.
. "$CASES_LIB"
NEW=$P18
servers '-c wal_level=logical -c max_slot_wal_keep_size=256MB'
setup -c 'CREATE TABLE invoice (id int PRIMARY KEY, quarter int, sent bool); CREATE TABLE t (id int PRIMARY KEY)'
# Version 15 stores 0, and version 18 stores -2.
capture < <(echo "INSERT INTO invoice VALUES (1, extract(quarter FROM interval '-5 months'), false);"; repeat 40 'INSERT INTO t VALUES (@)'; echo 'UPDATE invoice SET sent = true WHERE id = 1;')
r replay c --speed max --until 50 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -1 "$W/first.log")"
trigger q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
(expect 'regressions|inconclusive' --resume) >"$W/seen" || fail "$(cat "$W/seen"), although version 18 wrote another row than 15"
jq -r .verdict "$W/run.json"
