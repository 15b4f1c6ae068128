# The word is put together from literals, from the base's columns, step by step and in a trigger. Dates that are put together stay exact.
# Right: just the six casts of the word are undecidable, and a change to the query on dates is a mismatch. Promise: B3.
. "$CASES_LIB"
servers; setup <<'SQL'
CREATE TABLE joined (at text); CREATE TABLE halves (head text, tail text, at text); CREATE TABLE grown (at text); CREATE TABLE audit (at text);
CREATE TABLE dates (day text, hour text, flag text, at text);
INSERT INTO halves VALUES ('N', 'ow'); INSERT INTO dates VALUES ('2026-01-02', '10:00', 'no');
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (concat_ws('', 'n', upper('ow'))); RETURN NULL; END $$;
CREATE TABLE scan (n int); CREATE TRIGGER note AFTER INSERT ON scan FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 1';
SQL
capture <<'SQL'
INSERT INTO joined VALUES ('no' || 'w');
SELECT at::timestamptz FROM joined;
UPDATE halves SET at = concat(head, tail::varchar);
SELECT at::timestamptz FROM halves;
SELECT (head || tail)::timestamptz FROM halves;
INSERT INTO grown VALUES ('n');
UPDATE grown SET at = at || 'o';
UPDATE grown SET at = at || 'w';
SELECT at::timestamptz FROM grown;
INSERT INTO scan VALUES (1);
SELECT at::timestamptz FROM audit;
SELECT ('n' || 'o' || 'w')::timestamptz;
UPDATE dates SET at = day || 'T' || hour, flag = flag || 'w' || 'here';
INSERT INTO dates (at) VALUES ('01/02/' || '2026');
SELECT at::date + days() FROM dates;
SQL
! grep ERROR "$W/client.out" || fail "set-up: a statement failed"
no_false_alarm 6
change -c "CREATE OR REPLACE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
