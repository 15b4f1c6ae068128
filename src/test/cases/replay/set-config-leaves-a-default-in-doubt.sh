# Only the application's user may call set_config. A pooled session from before the start runs DISCARD ALL,
# sets its tenant with set_config and reads. A changed policy shows it another tenant's rows, and the read is only undecidable.
# Right: `regressions`, as without the DISCARD ALL (the control), since that call has replaced the default. Promises B2, B9, V2.
# Cause: UnknownDefaults ended a doubt only at a SET command, and not at a set_config of the same name.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role clerk; setup <<'SQL'
REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC;
GRANT EXECUTE ON FUNCTION set_config TO clerk;
CREATE TABLE invoice (id int PRIMARY KEY, tenant text);
INSERT INTO invoice VALUES (1, 'north'), (2, 'south');
ALTER TABLE invoice ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON invoice USING (tenant = current_setting('app.tenant'));
GRANT SELECT ON invoice TO clerk;
SQL
clients <<'PY'
pooled = login('clerk')
run(pooled, "SELECT set_config('app.tenant', 'south', false)")
start()
if TRIGGER: run(pooled, 'DISCARD ALL')
run(pooled, "SELECT set_config('app.tenant', 'north', false)", 'SELECT id FROM invoice ORDER BY id')
PY
change -c "ALTER POLICY own ON invoice USING (tenant >= current_setting('app.tenant'))"
expect regressions
