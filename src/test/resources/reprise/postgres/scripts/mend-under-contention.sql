-- Clients meet on a few rows, and stamp each write with the clock. What is compared beside it is the same.
\with row-changes
\schema
CREATE TABLE account (id int PRIMARY KEY, cents int, at timestamptz); INSERT INTO account SELECT i, 100 FROM generate_series(1, 20) i;
CREATE TABLE entry (id serial PRIMARY KEY, account int REFERENCES account, cents int, at timestamptz);
CREATE TABLE visit (page int PRIMARY KEY, n int, at timestamptz);
CREATE TABLE history (account int, cents int, at timestamptz);
CREATE TABLE event (id uuid PRIMARY KEY, n int);
CREATE TABLE job (id int PRIMARY KEY, tries int DEFAULT 0, at timestamptz); INSERT INTO job SELECT generate_series(1, 30);
CREATE TABLE total (client int PRIMARY KEY, cents int, at timestamptz); INSERT INTO total SELECT generate_series(0, 6);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO history VALUES (NEW.id, NEW.cents, clock_timestamp()); RETURN NULL; END $$;
CREATE TRIGGER note AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION note();
\clients 6 25
BEGIN
UPDATE account SET cents = (cents * 3 + :client) % 1000, at = coalesce(clock_timestamp()) WHERE id = :any % 3 + 1
INSERT INTO entry (account, cents, at) VALUES (:any, :round, coalesce(clock_timestamp()))
INSERT INTO event VALUES (coalesce(gen_random_uuid()), :round)
COMMIT
INSERT INTO visit VALUES (:any, 1, coalesce(clock_timestamp())) ON CONFLICT (page) DO UPDATE SET n = visit.n + 1, at = excluded.at
UPDATE job SET tries = tries + 1, at = coalesce(clock_timestamp()) WHERE id = (SELECT id FROM job ORDER BY tries, id LIMIT 1 FOR UPDATE SKIP LOCKED)
UPDATE total SET cents = (SELECT sum(cents) FROM account), at = coalesce(clock_timestamp()) WHERE client = :client
UPDATE visit SET n = n + 1, at = coalesce(clock_timestamp()) WHERE page = :any AND n % 2 = 0
SELECT (SELECT sum(cents) FROM history), (SELECT sum(n) FROM visit), (SELECT sum(tries) FROM job), sum(cents) FROM total
\expect quiet
\counts undecidable<=1050
\counts final_state="equal"
