# A client reads the checksum of a routine that has an exception handler and nothing else that a replay alters. An unchanged server gives `inconclusive`.
# Right: `consistent`. Promise B2.
# Cause: FencedCode.passFaults adds a handler to the routine's text, which the catalog shows.
. "$CASES_LIB"
handler='EXCEPTION WHEN OTHERS THEN RETURN NULL;'; [ -z "${CONTROL:-}" ] || handler=
servers
setup -c "CREATE FUNCTION safe(x text) RETURNS int LANGUAGE plpgsql AS \$\$ BEGIN RETURN x::int; $handler END \$\$"
capture -c "SELECT md5(prosrc) FROM pg_proc WHERE proname = 'safe'"
expect consistent
