# Routines that call dblink take their passwords from a SET clause, a default, another routine, a format and a variable.
# Right: the base has none of them.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE EXTENSION dblink;
CREATE FUNCTION by_setting() RETURNS text LANGUAGE sql SET app.link = 'host=/nowhere password=MadeUpSetting' SET app.password = 'MadeUpWhole'
  AS $$ SELECT dblink_exec(current_setting('app.link'), 'ANALYZE') $$;
CREATE FUNCTION by_default(link text DEFAULT 'host=/nowhere password=MadeUpDefault') RETURNS text BEGIN ATOMIC SELECT dblink_exec(link, 'ANALYZE'); END;
CREATE FUNCTION link() RETURNS text LANGUAGE sql AS $$ SELECT 'host=/nowhere password=MadeUpResult' $$;
CREATE FUNCTION by_result() RETURNS text RETURN dblink_exec(link(), 'ANALYZE');
CREATE VIEW by_format AS SELECT dblink_exec(format('host=/nowhere password=%s', 'MadeUpFormat'), 'ANALYZE');
CREATE FUNCTION by_variable() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE word text := 'MadeUpVariable';
  BEGIN PERFORM by_default('host=/nowhere password=' || word); RETURN NEW; END $$;
CREATE TABLE t (id int); CREATE TRIGGER sync AFTER INSERT ON t EXECUTE FUNCTION by_variable('password=MadeUpArgument');
SQL
capture -c 'TABLE t'; change -c 'SELECT 1'
pg_dump "$TGW" >"$W/seen" && grep -q by_variable "$W/seen" || fail "set-up: the routines were not restored"
! grep -q MadeUp "$W/seen" || fail "the test database holds $(grep -o 'MadeUp[A-Za-z]*' "$W/seen" | sort -u | xargs)"
expect consistent
