# PUBLIC may not call set_config. A plain user's pooled session has settings and a role, writes clocks and generated values, and is reset.
# Its replay ends at the login. Right: no mismatch, and the client's own call of set_config is still denied. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role staff; role clerk 'IN ROLE staff'
setup -c 'CREATE SCHEMA "My shop"; CREATE TABLE "My shop".t (id int PRIMARY KEY, at timestamptz DEFAULT now(), token_for_the_confirmation_of_an_order uuid DEFAULT gen_random_uuid(), n serial);
  GRANT ALL ON SCHEMA "My shop" TO staff; GRANT ALL ON "My shop".t, "My shop".t_n_seq TO staff'
trigger setup -c 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
clients <<'PY'
clerk = login('clerk')
run(clerk, 'SET search_path = public, "My shop"', "SET app.region = 'süd'", 'SET ROLE staff')
start()
run(clerk, "SELECT current_user, current_setting('app.region'), current_setting('search_path')", 'INSERT INTO t VALUES (1) RETURNING *')
try: run(clerk, "SELECT set_config('app.region', 'north', false)")
except psycopg.errors.InsufficientPrivilege: assert TRIGGER
run(clerk, 'DISCARD ALL', 'SELECT current_user', 'TABLE "My shop".t')
run(login('clerk'), 'INSERT INTO "My shop".t VALUES (2) RETURNING *')
PY
expect consistent
