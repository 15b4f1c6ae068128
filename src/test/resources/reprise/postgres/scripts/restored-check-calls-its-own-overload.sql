-- A check of a whole row is restored after the rows, and so runs. Its function calls an overload of its own name.
\schema
CREATE TABLE parcel (code text);
CREATE FUNCTION is_valid(code text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT length(code) < 9';
CREATE FUNCTION is_valid(p parcel, lax bool DEFAULT false) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lax OR public.is_valid(p.code); END';
ALTER TABLE parcel ADD CHECK (is_valid(parcel)); INSERT INTO parcel VALUES ('a');
\clients 1 1
TABLE parcel
INSERT INTO parcel VALUES ('far too long')
\expect consistent 23514
