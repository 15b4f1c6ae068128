# A trigger from before the capture runs DEALLOCATE ALL. Right: the replay on an unchanged server has no mismatch.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial)' \
  -c "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; RETURN NULL; END'" \
  -c 'CREATE TRIGGER tidy AFTER INSERT ON t EXECUTE FUNCTION tidy()'
cluster
start
repeat 10 'INSERT INTO t DEFAULT VALUES' | q "$GW"
stop
expect consistent
