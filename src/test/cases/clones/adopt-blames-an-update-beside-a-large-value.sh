# Adopt takes an untouched clone from the printed point.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c "CREATE TABLE page (id int, hits int, body text); ALTER TABLE page REPLICA IDENTITY FULL; INSERT INTO page VALUES (1, 0, 'short')"
trigger setup -c "UPDATE page SET body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) AS n)"
backup; cluster
echo 'UPDATE page SET hits = hits + 1' >"$W/hit.sql"
"$OLD/pgbench" -n -R 300 -T 200 -f "$W/hit.sql" "$DIRECT" >/dev/null 2>&1 &
writers=$!
start_without_copy; calm; work; stop
recover lsn "$(recover_to lsn)"
adopt
expect consistent
