# As reset-of-an-older-custom-default, where the session may call set_config and PUBLIC may not. Right: nothing is undecidable.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "ALTER DATABASE app SET app.region = 'north'"
trigger setup -c 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
clients <<'PY'
run(b, "ALTER DATABASE app SET app.region = 'south'")
start()
run(a, 'RESET app.region', "SELECT current_setting('app.region')")
PY
no_false_alarm 0
