# The word `now` comes from XML, from an extension's function, from a cast that shortens, and from a function's result in a concatenation.
# Right: no mismatch, and a cast of what ordinary functions wrote stays exact. Promise: B3.
. "$CASES_LIB"
servers; setup <<'SQL'
CREATE EXTENSION unaccent;
CREATE TABLE parsed (at text); CREATE TABLE folded (at text); CREATE TABLE cut (at text); CREATE TABLE picked (at text); CREATE TABLE ordinary (doc jsonb);
CREATE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 1';
SQL
capture <<'SQL'
INSERT INTO parsed SELECT (xpath('string(/a)', '<a>n<b/>ow</a>'))[1]::text;
SELECT at::timestamptz FROM parsed;
INSERT INTO folded VALUES (unaccent(U&'n\00F6w'));
SELECT at::timestamptz FROM folded;
INSERT INTO cut VALUES ('nowhere'::varchar(3));
SELECT at::timestamptz FROM cut;
INSERT INTO picked VALUES (coalesce('no', '') || 'w');
SELECT at::timestamptz FROM picked;
INSERT INTO ordinary VALUES (jsonb_build_object('at', to_char(date_trunc('day', now()), 'YYYY-MM-DD'), 'key', md5(lower('A')), 'n', round(1.5)));
SELECT (doc ->> 'at')::date + days() FROM ordinary;
SQL
! grep ERROR "$W/client.out" || fail "set-up: a statement failed"
no_false_alarm 4
change -c "CREATE OR REPLACE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
