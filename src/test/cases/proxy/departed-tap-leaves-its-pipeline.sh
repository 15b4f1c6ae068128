# A session's recording stops behind an unused Bind. An Execute of VACUUM then fails, and on PostgreSQL 18, so does a simple write whose code fetches from the portal.
# Right: as on a direct connection, with a gap. Promise: X2, X3.
# Cause: the Bind's probes have begun a pipeline, and no tap is left to run a command again or to bind the portal again.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c "CREATE TABLE t (n int);
  CREATE FUNCTION next(c refcursor) RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END'"
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
for rest in ran("VACUUM t") + SYNC, simple("INSERT INTO t VALUES (next('p'))"):
    wire = Wire(psycopg2.connect(URL, sslmode="disable"))
    print(wire.say(bound("SELECT 1", "p"), too_deep(), rest))
    wire.close()
PY
same_as_direct <"$W/raw.py"
