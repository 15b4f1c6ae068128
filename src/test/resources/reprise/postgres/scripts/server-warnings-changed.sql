-- The server skips a table that is no longer the user's, and says so in a warning only.
\servers
CREATE ROLE analyst_w LOGIN PASSWORD 'x'
\schema
GRANT USAGE ON SCHEMA public TO analyst_w;
CREATE TABLE kept (id int); CREATE TABLE lost (id int); GRANT SELECT ON kept, lost TO analyst_w;
ALTER TABLE kept OWNER TO analyst_w; ALTER TABLE lost OWNER TO analyst_w;
\clients 1 1 user=analyst_w password=x
ANALYZE kept
ANALYZE lost
\test
ALTER TABLE lost OWNER TO postgres
\expect regressions
\counts mismatches=1 undecidable=0
