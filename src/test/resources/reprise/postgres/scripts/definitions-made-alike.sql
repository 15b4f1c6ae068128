-- Ordinary migrations define the same things on the new version, also around columns that have stand-ins.
\schema
CREATE FUNCTION code() RETURNS text LANGUAGE sql RETURN md5(random()::text);
CREATE DOMAIN token AS text DEFAULT code();
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE account (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n serial, t token, c text DEFAULT code(), at timestamptz DEFAULT now(), old int);
CREATE TABLE event (id int PRIMARY KEY, account int REFERENCES account, total int, twice int GENERATED ALWAYS AS (total * 2) STORED) PARTITION BY RANGE (id);
\clients 1 1
ALTER TABLE account ADD name varchar(20) NOT NULL DEFAULT '' CHECK (name <> 'x'), DROP old, ALTER id TYPE bigint
CREATE TABLE copy (LIKE account INCLUDING ALL)
CREATE TABLE heir (more int) INHERITS (account)
CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10)
CREATE TYPE mood AS ENUM ('a', 'b')
ALTER TABLE event ADD mood mood
CREATE UNIQUE INDEX ON account (lower(name)) WHERE n > 0
CREATE VIEW totals AS SELECT id, name, sum(total), current_date AS day FROM account JOIN event USING (id) GROUP BY id, name
CREATE TRIGGER touch BEFORE UPDATE OF total ON event FOR EACH ROW WHEN (NEW.total > 0) EXECUTE FUNCTION touch()
CREATE POLICY own ON account USING (name = current_user)
\expect consistent
