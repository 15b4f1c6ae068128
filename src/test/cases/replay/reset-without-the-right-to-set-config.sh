# As reset-of-an-older-custom-default, where a session could not call set_config at the start: `regressions` on an unchanged server. Right: no mismatch. Promise: B3, T11.
# Cause: a gateway needs set_config to learn a custom setting's older default.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role plain; setup -c "ALTER DATABASE app SET app.region = 'north'"
trigger setup -c 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
clients <<'PY'
run(b, "ALTER DATABASE app SET app.region = 'south'")
run(a, 'SET ROLE plain')
start()
run(a, 'RESET ROLE')
run(a, 'RESET app.region', "SELECT current_setting('app.region')")
PY
no_false_alarm 1
