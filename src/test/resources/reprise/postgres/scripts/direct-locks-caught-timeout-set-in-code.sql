-- An earlier statement's routine sets a lock_timeout, which a lock past the gateways outlasts.
-- A routine catches the error, and so does a deferred trigger at a commit.
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);
CREATE TABLE orders (id int); CREATE TABLE tries (locked bool);
CREATE FUNCTION hurry() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET lock_timeout = '1s'; END $$;
CREATE FUNCTION try_job() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE; RETURN true;
EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO tries VALUES (try_job()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
\clients 1 1
SELECT hurry()
@late SET lock_timeout = '1s'
@direct BEGIN
@direct SELECT FROM jobs FOR UPDATE
SELECT try_job()
@late BEGIN
@late INSERT INTO orders VALUES (1)
@late COMMIT
@direct ROLLBACK
TABLE tries
\expect quiet
\counts undecidable=2 final_state="different"
