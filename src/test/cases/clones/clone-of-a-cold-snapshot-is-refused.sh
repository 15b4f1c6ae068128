# An untouched clone from a disk snapshot and the archived WAL is adopted.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
if [ -z "${CONTROL:-}" ]; then
  pg "$OLD/pg_ctl" -s -D "$W/production" -m fast stop
  cp -a "$W/production" "$W/backup"
  start_server "$OLD" production "$PP"
else
  backup
fi
start_without_copy; work; stop
recover time "$(recover_to time)"
adopt; expect consistent
