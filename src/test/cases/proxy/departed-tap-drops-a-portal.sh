# On PostgreSQL 18, a session's recording stops between a Bind and a simple query that uses or keeps its portal. The portal is then gone.
# Right: as on a direct connection, with a gap. Promise: X2, X3.
# Cause: the Sync that ends the probes' implicit block goes ahead of the query.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c "CREATE TABLE t (n int UNIQUE DEFERRABLE INITIALLY DEFERRED);
  CREATE FUNCTION add(int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (\$1) RETURNING 1';
  CREATE FUNCTION next(c refcursor) RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END'"
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
def scene(sql, first, *later):
    wire = Wire(psycopg2.connect(URL, sslmode="disable"))
    heard = [wire.say(each) for each in (bound(sql, "p") + too_deep() + first, *later)]
    wire.close()
    print(*heard, "rows:", value("SELECT count(*) FROM t"))

add = "SELECT add(NULL)"
for sql in add, "SELECT add(1) + add(1)", "SELECT add(NULL) / 0":
    scene(sql, simple("BEGIN"), execute("p") + SYNC, simple("COMMIT"))
    for query in "FETCH p", "MOVE p", "CLOSE p", "SELECT next('p')", "SET work_mem = '8MB'; FETCH p", "VACUUM t":
        scene(sql, simple(query))
scene(add, simple("SELECT 1; COPY t FROM STDIN") + message(b"d", b"2\n") + message(b"c", b""))
scene(add, simple("FETCH p; COPY t FROM STDIN") + message(b"d", b"3\n") + message(b"c", b""))
scene(add, simple("FETCH p -- " + "long" * 3000))
scene(add, simple("DO $$ BEGIN PERFORM next('p'); END $$"))
scene(add, simple("FETCH p") + simple(add), b"")
PY
same_as_direct <"$W/raw.py"
has_gap() {
  r capture stop c >"$W/stop.log" 2>&1
  grep -q 'nested too deeply' "$W/stop.log" || fail "no gap: $(tail -1 "$W/stop.log")"
}
trigger has_gap
