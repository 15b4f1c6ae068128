# A clone has production's subscription, foreign server, scheduled job and archive command. After adopt none of them works, and
# production's own still do.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
SETTINGS="shared_preload_libraries = pg_cron
cron.database_name = app"
archiving_servers; accounts
OTHER=${DIRECT%/*}/postgres
q "$OTHER" -c 'CREATE TABLE rate (id int PRIMARY KEY); CREATE PUBLICATION rates FOR TABLE rate' -c "SELECT pg_create_logical_replication_slot('rates', 'pgoutput')" >/dev/null
setup <<SQL
CREATE TABLE rate (id int PRIMARY KEY);
CREATE SUBSCRIPTION rates CONNECTION '$OTHER' PUBLICATION rates WITH (create_slot = false, copy_data = false);
CREATE EXTENSION postgres_fdw;
CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '$PP', dbname 'postgres');
CREATE USER MAPPING FOR postgres SERVER other OPTIONS (password 'a-real-password');
CREATE FOREIGN TABLE far (id int) SERVER other OPTIONS (table_name 'rate');
CREATE EXTENSION pg_cron;
SELECT cron.schedule('0 0 31 2 *', 'INSERT INTO far VALUES (9)');
SQL
backup; cluster
# The top-up turns the job on again.
echo 'UPDATE cron.job SET active = true' >"$W/job.sql"
"$OLD/pgbench" -n -R 100 -T 400 -f "$W/job.sql" "$DIRECT" >/dev/null 2>&1 &
writers=$!
start_without_copy; calm; work; stop
recover lsn "$(recover_to lsn)" 'archive_mode = on'
adopt
live=$(q "$CLONE" -c "SELECT subname FROM pg_subscription UNION ALL SELECT srvname FROM pg_user_mappings
  UNION ALL SELECT command FROM cron.job WHERE active UNION ALL SELECT name FROM pg_settings WHERE name = 'archive_command' AND setting ~ 'archive'")
[ -z "$live" ] || fail "the clone still has: $live"
adopt
expect consistent
for url in "$CLONE" "$TGW"; do
  ! q "$url" -c 'SET default_transaction_read_only = off' -c 'INSERT INTO far VALUES (1)' 2>/dev/null || fail "a foreign table still works"
done
q "$OTHER" -c 'INSERT INTO rate VALUES (2)'
arrived() { [ "$(q "$DIRECT" -c 'TABLE rate')" = 2 ]; }
await arrived
