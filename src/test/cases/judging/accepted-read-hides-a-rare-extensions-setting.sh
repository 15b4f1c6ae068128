# The test server's configuration has a setting of an extension that no list names, and that no session has loaded.
# Right: an accepted read that it alters is not `consistent`. A setting of a library that the database lacks does no harm.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE EXTENSION postgres_fdw'
capture -c "SELECT current_setting('postgres_fdw.application_name', true), random()"
configure() { echo "$1" >>"$W/test/postgresql.conf"; q "$SERVER" -c 'SELECT pg_reload_conf()' >/dev/null; await finds "$SERVER" "current_setting('${1%% *}', true) AS it WHERE it <> ''"; }
configure "hosting.plan = 'large'"
passes
trigger configure "postgres_fdw.application_name = 'other'"
any $ACCEPT
[[ $got =~ ^($(when 'inconclusive|regressions' consistent))$ ]] || fail "$got under an extension's changed setting"
