# A migration after `restore` changes a function and drops a column, so `replay --no-restore` is refused before any request. CONTROL=1 leaves that try out.
# Right: a plain `replay`, which would not test the migration, is still refused.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY, old text); INSERT INTO t VALUES (1, 'x'); CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'"
capture -c 'SELECT fee()' -c 'SELECT old FROM t'
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'" -c 'ALTER TABLE t DROP old'
trigger expect refused
restored=
expect refused
