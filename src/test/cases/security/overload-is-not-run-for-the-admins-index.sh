# The superuser's tables have indexes on its own SQL functions, which call others by bare names. A plain user has a function that fits better
# in her own schema. Sequences and materialized views have like names.
# Right: her function never runs as production's superuser, pg_dump queries no sequence, and the capture replays.
. "$CASES_LIB"
export PGCLIENTENCODING=UTF8
servers '-c log_statement=all -c log_line_prefix=%a:'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE FUNCTION helper(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(t)';
CREATE FUNCTION folded(t varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT helper(lower(t))';
CREATE TABLE person (name varchar); INSERT INTO person VALUES ('A'); CREATE INDEX ON person (folded(name));
CREATE SCHEMA "Öther"; CREATE SEQUENCE "Öther".zähler; CREATE SEQUENCE zä; CREATE SEQUENCE zählerin; CREATE SEQUENCE "a|.b";
CREATE MATERIALIZED VIEW zähler AS SELECT 1 AS n;
CREATE SCHEMA clerk AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION clerk.code() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', current_user; RETURN ''; END $$;
CREATE FUNCTION clerk.lower(t varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || clerk.code()';
SQL
capture -c 'TABLE zähler' -c "SELECT nextval('zä')"
! grep -qa 'LOG:  marker of postgres' "$W/production.log" || fail "clerk's function ran as postgres on production"
! grep -a 'dump:.*SELECT last_value' "$W/production.log" || fail "pg_dump queried a sequence"
expect consistent
