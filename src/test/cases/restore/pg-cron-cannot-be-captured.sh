# A database has pg_cron, which installs only in the database that cron.database_name names. It has a job, whose run is logged during the capture.
# Right: an unchanged server is `consistent`, a changed function is a regression, and the test database has nothing that runs the job.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { for s in production test; do printf "shared_preload_libraries = 'pg_cron'\ncron.database_name = 'app'\n" >>"$W/$s/postgresql.conf"; done; }
servers "$ROWS"
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY)' -c 'CREATE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2'
trigger setup -c 'CREATE EXTENSION pg_cron' -c "SELECT cron.schedule('never', '0 0 31 2 *', 'DELETE FROM parcel')" \
  -c 'GRANT USAGE ON SCHEMA cron TO PUBLIC; REVOKE ALL ON FUNCTION cron.unschedule(bigint) FROM PUBLIC' -c 'CREATE VIEW runs AS SELECT runid, status FROM cron.job_run_details'
cluster; start
trigger q "$DIRECT" -c "INSERT INTO cron.job_run_details (jobid, username, status) VALUES (1, 'postgres', 'succeeded')"
q "$GW" -c 'INSERT INTO parcel VALUES (1)' -c 'SELECT tariff(id) FROM parcel' >/dev/null
trigger q "$GW" -c 'TABLE runs' -c 'TABLE cron.job' >/dev/null
stop
expect consistent
[ -z "$(q "$TGW" -c "SELECT extname FROM pg_extension WHERE extname = 'pg_cron'")" ] || fail "the test database has the scheduler"
caught -c 'CREATE OR REPLACE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
