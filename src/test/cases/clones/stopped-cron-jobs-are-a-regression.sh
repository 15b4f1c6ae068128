# An unchanged clone gives no regression for what adopt itself has changed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
SETTINGS="shared_preload_libraries = pg_cron
cron.database_name = app"
archiving_servers
setup -c "CREATE EXTENSION pg_cron; SELECT cron.schedule('nightly', '0 0 31 2 *', 'SELECT 1')"
backup; start_without_copy
q "$GW" -c "SELECT jobname FROM cron.job $(trigger echo WHERE active)" >/dev/null
stop
recover lsn "$(recover_to lsn)"
adopt
expect 'consistent|inconclusive'
