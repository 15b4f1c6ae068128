-- Triggers refuse rows for the keys that they have just drawn: early and late, in a block and under a savepoint.
\schema
CREATE TABLE seat (id serial PRIMARY KEY); CREATE TABLE berth (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.id < 4 THEN RAISE 'reserved' USING ERRCODE = 'QM001'; END IF; RETURN NEW; END $$;
CREATE TRIGGER refuse BEFORE INSERT ON seat FOR EACH ROW EXECUTE FUNCTION refuse();
CREATE TRIGGER refuse AFTER INSERT ON berth FOR EACH ROW EXECUTE FUNCTION refuse();
\clients 1 1
INSERT INTO seat DEFAULT VALUES
INSERT INTO berth DEFAULT VALUES
BEGIN
INSERT INTO seat DEFAULT VALUES
SELECT count(*) FROM seat
COMMIT
BEGIN
SAVEPOINT s
INSERT INTO seat DEFAULT VALUES
ROLLBACK TO s
INSERT INTO seat DEFAULT VALUES
COMMIT
TABLE seat
\expect inconclusive QM001 25P02
\counts mismatches=0 undecidable=4
\again
\test
CREATE INDEX ON seat (id DESC)
\expect quiet QM001 25P02
\counts mismatches=0 undecidable=4
