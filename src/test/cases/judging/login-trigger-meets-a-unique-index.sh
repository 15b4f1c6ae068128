# An unchanged login trigger notes each clerk once, with ON CONFLICT. A migration drops the unique index for that, and no clerk can log in any more.
# The replay is `consistent`. Right: at best `inconclusive`. Promises B2, V11.
# Cause: Overrides.loginTriggers leaves out every changed index, where Reach.ofWrites leaves out only those that are not unique.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
OLD=$P18 NEW=$P18; export PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; role clerk; setup <<'SQL'
CREATE TABLE seen (name text PRIMARY KEY); CREATE UNIQUE INDEX by_name ON seen (lower(name)); INSERT INTO seen VALUES ('clerk'); GRANT ALL ON seen TO clerk;
CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
  IF session_user = 'clerk' THEN INSERT INTO public.seen VALUES (session_user) ON CONFLICT (lower(name)) DO NOTHING; END IF; END$$;
CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note();
SQL
cluster; start; q "${GW/postgres@/clerk@}" -c 'SELECT 1' >/dev/null; stop
before_finish() { q "${TGW/postgres@/clerk@}" -c "SELECT 'the clerk can log in'" 2>&1 | head -1; }
noticed -c 'DROP INDEX by_name'
