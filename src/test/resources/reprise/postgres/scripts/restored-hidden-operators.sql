-- Forms that print no operator keep an extension's, through a restore and through stand-ins. hstore's would not even parse.
\schema
CREATE SCHEMA "Ext ra"; CREATE EXTENSION citext; CREATE EXTENSION hstore SCHEMA "Ext ra"; SET search_path = public, "Ext ra";
CREATE TABLE users (id int PRIMARY KEY, email citext, spare citext CHECK (spare IS DISTINCT FROM email), tags hstore, verified bool DEFAULT true,
  is_ann bool GENERATED ALWAYS AS (email IS NOT DISTINCT FROM 'ANN@x.org') STORED);
CREATE TABLE invites (email citext, code int); CREATE UNIQUE INDEX ON invites (code) WHERE nullif(email, 'NOBODY') IS NOT NULL;
INSERT INTO users VALUES (1, 'Ann@x.org', NULL, 'a=>1'); INSERT INTO invites VALUES ('ann@x.org', 5);
CREATE FUNCTION unverify() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.verified := false; RETURN NEW; END';
CREATE TRIGGER new_address BEFORE UPDATE ON users FOR EACH ROW
  WHEN (OLD.email IS DISTINCT FROM NEW.email OR OLD.tags IS DISTINCT FROM NEW.tags) EXECUTE FUNCTION unverify();
CREATE VIEW invited AS SELECT id, code FROM users JOIN invites USING (email);
CREATE VIEW ranks AS SELECT id, CASE email WHEN 'ANN@x.org' THEN 1 ELSE 0 END AS is_admin, now() > '2020-01-01' AS lately FROM users;
CREATE MATERIALIZED VIEW paired AS SELECT code FROM users NATURAL JOIN invites;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10'; RESET search_path;
\clients 1 1
SELECT * FROM invited
SELECT * FROM ranks
SELECT * FROM paired
UPDATE users SET email = 'ann@x.org' WHERE id = 1 RETURNING verified, is_ann
UPDATE users SET spare = 'ANN@X.ORG' WHERE id = 1
INSERT INTO invites VALUES ('nobody', 5)
SELECT fee()
\expect consistent 23514
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions 23514
\counts mismatches=1
