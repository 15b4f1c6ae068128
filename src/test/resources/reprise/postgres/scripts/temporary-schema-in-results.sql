-- A temporary schema has the number of its session's slot in its name, which a replay does not repeat.
\schema
CREATE TABLE audit (place text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_TABLE_SCHEMA); RETURN NULL; END';
CREATE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
\clients 1 1
SELECT shown(current_schema::text), current_schemas(false)
@a SELECT 1
@b SELECT 1
@direct1 SELECT 1
@direct2 SELECT 1
@direct3 SELECT 1
@last CREATE TEMP TABLE scratch (k serial PRIMARY KEY)
@last SELECT current_schemas(true)
@last SELECT pg_get_serial_sequence('scratch', 'k')
@last INSERT INTO scratch VALUES (1), (1)
@last SELECT * FROM pg_temp.missing
@last SET search_path = public, pg_temp
@last SELECT current_schemas(false)
@last SET search_path = pg_temp, public
@last SELECT current_schema
@last CREATE TRIGGER audit AFTER INSERT ON scratch FOR EACH ROW EXECUTE FUNCTION audit()
@last INSERT INTO scratch VALUES (1)
SELECT * FROM audit
\expect quiet 23505 42P01
\counts undecidable<=6 final_state="(equal|different)"
\again
\test
CREATE OR REPLACE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
\expect regressions 23505 42P01
\counts mismatches=1
