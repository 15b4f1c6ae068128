# A custom setting's default changes after a pooled session's login. In the capture that session resets it, and gets the older default.
# The replay gets the newer: `regressions` on an unchanged server. Right: no mismatch. Promise: B3, T11.
# Cause: the server does not tell whether a custom setting's value is a default, so a replay gives it with SET.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "ALTER DATABASE app SET app.region = 'north'"
clients <<'PY'
if TRIGGER: run(b, "ALTER DATABASE app SET app.region = 'south'")
start()
run(a, 'RESET app.region', "SELECT current_setting('app.region')")
PY
no_false_alarm 0
