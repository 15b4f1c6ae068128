# Right: a server of production's version gives no regression. A restore installs production's version of an extension, or names the difference.
# Takes: plain use: an extension that nobody updated after pg_upgrade.
. "$CASES_LIB"
before_start() { for side in production test; do echo 'shared_preload_libraries = pg_stat_statements' >>"$W/$side/postgresql.conf"; done; }
servers
setup -c "CREATE EXTENSION pg_stat_statements $(trigger echo "VERSION '1.7'")"
capture -c 'SELECT count(*) FROM pg_stat_statements WHERE total_time < 0'
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict != "regressions" or (.reason | contains("pg_stat_statements"))' "$W/run.json" >/dev/null ||
  fail "an unchanged server gives regressions, with no word that the restore has version $(q "$TGW" -c "SELECT extversion FROM pg_extension WHERE extname = 'pg_stat_statements'")"
