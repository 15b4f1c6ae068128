# Pooled sessions reset custom settings whose defaults were changed, removed or added after their login, and one that they had set themselves.
# Right: `consistent`, and the sessions keep their values through the start. A default that only code reads, and that
# the test database has otherwise, is a regression. Promises B2, B3, T11.
# Cause: a custom setting's value was copied with SET, whether it was a default or not.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
ALTER DATABASE app SET app.changed = 'north'; ALTER DATABASE app SET app.removed = 'east'; ALTER DATABASE app SET app.rate = '19';
CREATE FUNCTION rate() RETURNS text LANGUAGE sql STABLE AS $$SELECT current_setting('app.rate')$$;
CREATE FUNCTION four() RETURNS text LANGUAGE sql STABLE AS $$SELECT concat_ws('/', current_setting('app.changed'), current_setting('app.removed'),
  current_setting('app.added'), current_setting('app.own'))$$;
SQL
clients <<'PY'
for session in a, b: run(session, "SET app.changed = 'south'", "SET app.added = 'west'", "SET app.own = 'ann'")
run(a, "ALTER DATABASE app SET app.changed = 'south'", 'ALTER DATABASE app RESET app.removed', "ALTER DATABASE app SET app.added = 'up'")
start()
def sees(session, values): assert session.execute('SELECT four()').fetchone()[0] == values
for session, reset in (a, 'RESET ALL'), (b, 'DISCARD ALL'):
    sees(session, 'south/east/west/ann')
    if session is a: run(a, 'SELECT rate()')
    run(session, reset)
    sees(session, 'north/east//')
PY
expect consistent
change -c "DO 'BEGIN EXECUTE format(''ALTER DATABASE %I SET app.rate = 20'', current_database()); END'"; expect regressions
