# A deferred trigger makes the server warn at each COMMIT, and a change ends that. The run is `consistent`.
# Right: at best `inconclusive`, and `consistent` after a change that keeps the warning. Promises B2, V8.
# Cause: a commit's step did not carry its warnings.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ${1:-} RETURN NULL; END'"; }
servers; setup -c "$(code 'PERFORM pg_advisory_unlock(5);')" -c 'CREATE TABLE parcel (id int); CREATE CONSTRAINT TRIGGER checked AFTER INSERT ON parcel INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION checked()'
capture -c BEGIN -c 'INSERT INTO parcel VALUES (1)' -c COMMIT
grep -q WARNING "$W/client.out" || fail "set-up: no warning"
change -c 'CREATE INDEX ON parcel (id)'; expect consistent
change -c "$(code)"; expect 'regressions|inconclusive'
