# Not every user may read pg_proc, so the gateway cannot look for overloads. One with an effect is made during a capture, and commits land while a brief read plans it.
# Right: it runs once.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
stop() { :; } # Direct changes to the catalog make a gap.
servers; setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE SEQUENCE calls;
CREATE FUNCTION slow() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0 FROM pg_sleep(0.2)';
SQL
trigger setup -c 'REVOKE SELECT ON pg_proc FROM PUBLIC'
clients <<'PY'
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
start()
run(direct, "CREATE FUNCTION round(int) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''calls'') + slow()'")
read = threading.Thread(target=run, args=(a, 'SELECT round(id) FROM t WHERE id = 1')); read.start()
while read.is_alive(): run(direct, 'SELECT pg_current_xact_id(), pg_sleep(0.01)')
PY
calls=$(q "$DIRECT" -c "SELECT pg_sequence_last_value('calls')")
[ "$calls" = 1 ] || fail "the function ran $calls times"
