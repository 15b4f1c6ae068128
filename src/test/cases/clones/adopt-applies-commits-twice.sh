# A top-up applies only the commits that the clone lacks, and an unchanged clone gives no regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
EPOCH=3
archiving_servers
setup -c 'CREATE TABLE message (id serial, state text, body text); ALTER TABLE message REPLICA IDENTITY FULL'
backup; cluster
cat >"$W/receive.sql" <<SQL
BEGIN;
INSERT INTO message (state, body) SELECT 'new', string_agg(md5(n::text), '') FROM generate_series(1, 5$(trigger echo 00)) AS n;
UPDATE message SET state = 'read' WHERE state = 'new';
COMMIT;
SQL
"$OLD/pgbench" -n -R 30 -T 200 -f "$W/receive.sql" "$GW" >/dev/null 2>&1 &
writers=$!
start_without_copy; calm
q "$GW" -c 'SELECT count(*) FROM message' >/dev/null
stop
recover lsn "$(recover_to lsn)"
adopt
twice=$(q "$CLONE" -c 'SELECT count(*) - count(DISTINCT id) FROM message')
expect 'consistent|inconclusive|regressions'
[ "$twice" = 0 ] && [ "$got" != regressions ] || fail "adopt gave the clone $twice rows twice, and the replay says $got"
