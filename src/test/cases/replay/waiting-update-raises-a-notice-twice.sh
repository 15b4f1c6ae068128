# An UPDATE by key calls a function that raises a notice, and waits for another session's change to its row. The server then computes the
# row again, so the client gets two notices. The replay has no wait and gets one, which gives `regressions` on an unchanged server.
# Right: no mismatch. Promises B3 and V1.
# Cause: a write by key that waited has no race and no doubt, and Footprint.doubtsAboutMessages does not ask whether it waited.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, n int);
INSERT INTO parcel VALUES (1, 0);
CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'fee of %', n; RETURN n + 10; END $$;
SQL
clients <<'PY'
start()
run(a, 'BEGIN', 'UPDATE parcel SET n = 1 WHERE id = 1')
if not TRIGGER: run(a, 'COMMIT', 'BEGIN')
other = behind(b, 'UPDATE parcel SET n = fee(n) WHERE id = 1')
run(a, 'COMMIT'); other.join()
PY
no_false_alarm 1
