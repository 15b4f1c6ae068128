# Right: an unchanged server gives no mismatch, also where not every user may call set_config.
# Takes: something rare: set_config is revoked from PUBLIC, and a plain user's routine resets its session authorization.
. "$CASES_LIB"
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c "CREATE FUNCTION tidy() RETURNS int LANGUAGE plpgsql AS 'BEGIN RESET SESSION AUTHORIZATION; RETURN 1; END'"
trigger setup -c 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT tidy()'
[ "$(cat "$W/client.out")" = 1 ] || fail "set-up: $(head -1 "$W/client.out")"
(no_false_alarm 1) >"$W/seen" || fail "$(cat "$W/seen"): $(grep -m1 -o 'ERROR.*' "$W/test.log")"
