-- An index or an operator's user takes a later overload in a restore, which says so. A change elsewhere is still a regression.
\schema
CREATE FUNCTION slot(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
CREATE TABLE only_one (id int); CREATE UNIQUE INDEX ON only_one (slot(id)); INSERT INTO only_one VALUES (1);
CREATE OPERATOR !!! (RIGHTARG = anyelement, FUNCTION = slot); CREATE VIEW slots AS SELECT !!! 7 AS slot;
CREATE FUNCTION slot(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'; CREATE OPERATOR !!! (RIGHTARG = int, FUNCTION = slot);
CREATE FUNCTION fee() RETURNS int STABLE LANGUAGE sql AS 'SELECT 10';
\clients 1 1
SELECT fee()
SELECT * FROM slots
INSERT INTO only_one VALUES (2)
\expect inconclusive 23505
\says
public.only_one
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE sql AS 'SELECT 15'
\expect regressions 23505
