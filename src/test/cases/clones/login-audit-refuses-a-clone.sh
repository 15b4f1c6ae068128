# Production has a login trigger that writes an audit. Nobody but `adopt` connects to the clone.
# Right: it is adopted, its replay has no mismatch, and a change is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
OLD=$P18 NEW=$P18; PATH=$P18:$PATH
archiving_servers
setup -c "CREATE TABLE logins (id serial PRIMARY KEY, who name); CREATE TABLE t (id int PRIMARY KEY);
  CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO public.logins (who) VALUES (session_user); END'"
setup -c "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'"
trigger setup -c 'CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()'
backup; start_without_copy
q "$GW" -c 'SELECT fee()' -c 'SELECT count(*) FROM t' >/dev/null
stop; CLONE=$SERVER; recover lsn "$(recover_to lsn)"
adopt
no_false_alarm
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
expect regressions
