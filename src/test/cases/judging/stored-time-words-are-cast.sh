# Queries and a write cast stored words such as now to times: out of JSON, through a view and a function, and after the capture has stored one.
# Right: no mismatch, and a cast of a column that holds no such word keeps its verdict. Promise: B3, V1, V2.
# Cause: only a statement's own strings were searched for such words.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<'SQL'
CREATE TABLE "Scan" (id int PRIMARY KEY, day text, doc jsonb, at text) PARTITION BY HASH (id);
CREATE TABLE scans PARTITION OF "Scan" FOR VALUES WITH (MODULUS 1, REMAINDER 0);
INSERT INTO "Scan" VALUES (1, '2026-01-01', '{"at": "now"}', 'NOW');
CREATE VIEW seen AS SELECT at FROM "Scan";
CREATE FUNCTION parsed(text) RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT $1::timestamptz';
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE typed (id int PRIMARY KEY, at timestamptz); CREATE TABLE raw (id int PRIMARY KEY, doc json);
SQL
capture <<'SQL'
SELECT (doc ->> 'at')::timestamptz FROM scans;
SELECT CAST(at AS time) FROM seen;
SELECT parsed(at) FROM "Scan";
INSERT INTO typed SELECT id, at::timestamptz FROM "Scan" WHERE id = 1;
INSERT INTO raw VALUES (1, '{"at": "now"}');
SELECT (doc ->> 'at')::timestamp FROM raw;
SELECT day::date, at, fee() FROM "Scan";
SQL
no_false_alarm 5
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
