# Right: beside a login trigger that logs logins, an unchanged server is `consistent`, and a changed function is a regression.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
setup -c "$(fee 10)" -c 'CREATE ROLE clerk LOGIN; CREATE TABLE logins (id serial PRIMARY KEY, who text, at timestamptz DEFAULT now())' \
  -c "CREATE FUNCTION note() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.logins (who) VALUES (session_user); END'" \
  -c 'GRANT SELECT ON logins TO clerk; CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()'
q "$SERVER" -c 'CREATE ROLE clerk LOGIN'
cluster; GW=${GW/postgres@/clerk@}
capture -c "SELECT count(*) FROM logins WHERE who = 'clerk'" -c 'SELECT fee()'
change -c "$(fee 15)"; expect regressions
expect consistent
