# Production has a login trigger that writes an audit. Nobody but `adopt` connects to the clone, and not as a superuser. Right: it is adopted.
# Cause: only a superuser can turn the trigger off, so adopt's own logins set it off, and it takes those rows for an edit.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
OLD=$P18 NEW=$P18; PATH=$P18:$PATH
archiving_servers
setup -c 'CREATE ROLE admin LOGIN CREATEDB; ALTER DATABASE app OWNER TO admin; GRANT SET ON PARAMETER session_replication_role TO admin'
setup -c "SET ROLE admin; CREATE TABLE logins (id serial PRIMARY KEY, who name); CREATE TABLE t (id int PRIMARY KEY);
  CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO public.logins (who) VALUES (session_user); END'"
trigger setup -c 'CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()'
q "$SERVER" -c 'CREATE ROLE admin LOGIN CREATEDB'
SERVER=${SERVER/postgres@/admin@}
backup; start_without_copy
q "${GW/postgres@/admin@}" -c 'SELECT count(*) FROM t' >/dev/null
stop; CLONE=$SERVER; recover lsn "$(recover_to lsn)"
adopt
