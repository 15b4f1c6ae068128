# An unchanged login trigger turns clerks away if a setting says so. The test database gets that setting, and no clerk can log in any more.
# The replay is `consistent`. Right: at best `inconclusive`. Promises B2, V11.
# Cause: Overrides.loginTriggers gives Reach the changes to users, and not those to settings.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
OLD=$P18 NEW=$P18; export PATH=$P18:$PATH
servers; role clerk; setup <<'SQL'
CREATE FUNCTION admit() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
  IF session_user = 'clerk' AND current_setting('shop.closed', true) = 'on' THEN RAISE 'closed'; END IF; END$$;
CREATE EVENT TRIGGER admit ON login EXECUTE FUNCTION admit();
SQL
cluster; start; q "${GW/postgres@/clerk@}" -c 'SELECT 1' >/dev/null; stop
before_finish() { q "${TGW/postgres@/clerk@}" -c "SELECT 'the clerk can log in'" 2>&1 | head -1; }
noticed -c "ALTER ROLE clerk SET shop.closed = 'on'"
