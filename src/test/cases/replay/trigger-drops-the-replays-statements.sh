# A client makes a trigger that runs DEALLOCATE ALL, and inserts rows. Right: the replay on an unchanged server has no mismatch.
# Cause: the test gateway prepares statements of its own, and did not know that the trigger drops them.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial)'
cluster
start
trigger q "$GW" -c "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; RETURN NULL; END'" \
  -c 'CREATE TRIGGER tidy AFTER INSERT ON t EXECUTE FUNCTION tidy()' || fail "set-up: no trigger"
repeat 10 'INSERT INTO t DEFAULT VALUES' | q "$GW"
stop
expect consistent
