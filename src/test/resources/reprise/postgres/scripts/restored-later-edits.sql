-- A dump lacks a SET clause that an extension's function got later, and that a domain has none of its base's later default.
\with same-version
\schema
CREATE EXTENSION earthdistance CASCADE; ALTER FUNCTION ll_to_earth SET search_path = public;
CREATE DOMAIN amount AS int; CREATE DOMAIN discount AS amount; CREATE DOMAIN rebate AS discount;
CREATE TABLE line (id int PRIMARY KEY, price amount, off discount, back rebate); ALTER DOMAIN amount SET DEFAULT 0;
\clients 1 1
INSERT INTO line (id) VALUES (1) RETURNING *
SET search_path = pg_catalog
SELECT public.ll_to_earth(52, 13)::text
\expect consistent
