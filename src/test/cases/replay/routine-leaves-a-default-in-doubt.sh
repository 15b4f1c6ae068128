# Only the application's user may call set_config. A pooled session from before the start runs DISCARD ALL, sets its tenant in a routine and reads.
# Right: a changed policy gives `regressions`, as without the DISCARD ALL (the control). Promises B9, V2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role clerk; setup <<'SQL'
REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC;
GRANT EXECUTE ON FUNCTION set_config TO clerk;
CREATE TABLE invoice (id int PRIMARY KEY, tenant text);
INSERT INTO invoice VALUES (1, 'north'), (2, 'south');
ALTER TABLE invoice ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON invoice USING (tenant = current_setting('app.tenant'));
GRANT SELECT ON invoice TO clerk;
CREATE FUNCTION enter(who text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', who, false)$$;
SQL
clients <<'PY'
pooled = login('clerk')
run(pooled, "SELECT set_config('app.tenant', 'south', false)")
start()
if TRIGGER: run(pooled, 'DISCARD ALL')
run(pooled, "SELECT enter('north')", 'SELECT id FROM invoice ORDER BY id')
PY
change -c "ALTER POLICY own ON invoice USING (tenant >= current_setting('app.tenant'))"
expect regressions
