# While rows are loaded, the database's code has only its owners' rights.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c 'CREATE ROLE clerk LOGIN; CREATE SCHEMA clerk AUTHORIZATION clerk'
q "${DIRECT/postgres@/clerk@}" -v ON_ERROR_STOP=1 <<SQL || fail "set-up: the user's schema"
CREATE TABLE clerk.seen (who text);
CREATE FUNCTION clerk.noted() RETURNS bool LANGUAGE sql AS 'INSERT INTO clerk.seen VALUES (current_user) RETURNING true';
CREATE $(trigger echo UNLOGGED) TABLE clerk.draft (id int CHECK (clerk.noted()));
INSERT INTO clerk.draft VALUES (1);
SQL
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
r adopt c >"$W/adopt.log" 2>&1
others=$(q "$CLONE" -c "SELECT DISTINCT who FROM clerk.seen WHERE who <> 'clerk'") || fail "set-up: the clone cannot be read"
[ -z "$others" ] || fail "adopt ran the clerk's function as $others"
