-- A read that a clock makes undecidable is accepted. Each of these changes gives it other rows for certain.
\with same-version
\servers
CREATE ROLE tenant; CREATE ROLE boss; CREATE ROLE viewer;
\schema
CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE offer (id int PRIMARY KEY, owner text, cents int, expires timestamptz DEFAULT '2100-01-01');
INSERT INTO offer VALUES (1, 'tenant', 5), (2, 'other', 5), (3, 'viewer', 5);
ALTER TABLE offer ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON offer USING (owner = current_user); CREATE POLICY every ON offer TO boss USING (true);
CREATE VIEW shown AS SELECT id, expires FROM offer; ALTER VIEW shown OWNER TO viewer;
CREATE TABLE box (id int PRIMARY KEY, size size); INSERT INTO box VALUES (1, 'small');
CREATE TABLE other (n int);
GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON ALL TABLES IN SCHEMA public TO tenant, viewer;
\clients 1 1
SET ROLE tenant
SELECT id, (cents / 2)::text, expires - clock_timestamp() FROM offer WHERE expires > clock_timestamp()
SELECT id, expires - clock_timestamp() FROM shown WHERE expires > clock_timestamp()
SELECT enum_last(size) || ' ' || clock_timestamp() FROM box WHERE clock_timestamp() > '2000-01-01'
\accept
\expect consistent
\again
\test
ALTER TABLE other ALTER n TYPE bigint; ALTER TABLE offer ADD note text; GRANT INSERT ON offer TO viewer; CREATE INDEX ON offer (cents)
\accept
\expect consistent
\again
\test
ALTER TABLE offer OWNER TO tenant
\accept
\expect inconclusive
\says
gives another result
\again
\test
ALTER VIEW shown OWNER TO CURRENT_USER
\accept
\expect inconclusive
\says
gives another result
\again
\test
ALTER TABLE offer ALTER cents TYPE numeric
\accept
\expect inconclusive
\says
gives another result
\again
\test
ALTER TYPE size ADD VALUE 'huge'
\accept
\expect inconclusive
\says
gives another result
\again
\test
GRANT boss TO tenant
\accept
\expect inconclusive
\says
gives another result
