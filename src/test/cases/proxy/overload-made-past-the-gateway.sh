# During a capture, a function and an operator with effects are made under built-in names, bypassing the gateway. Brief reads then use them, beside a
# flood of commits. No read may run them twice, in a block or outside one. The Binds are slow to plan, so that commits land between their probes.
. "$CASES_LIB"
before_finish() { kill "$flood"; }
servers
setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY, v text);
INSERT INTO t VALUES (1, 'a');
CREATE SEQUENCE calls;
SQL
cluster
start
echo 'SELECT pg_current_xact_id(), pg_sleep(0.002)' >"$W/commit.sql"
"$OLD/pgbench" -n -f "$W/commit.sql" -T 3600 "$DIRECT" >/dev/null 2>&1 &
flood=$!
define() { setup -c "CREATE FUNCTION $1(text, int) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''calls'') + slow()'"; }
calls() { q "$DIRECT" -c 'SELECT last_value FROM calls'; }
setup -c "CREATE FUNCTION slow() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0 FROM pg_sleep(0.2)'"
define round
q "$GW" -c 'SELECT round(v, 1) FROM t WHERE id = 1' >/dev/null
[ "$(calls)" = 1 ] || fail "the function ran $(calls) times"
define plus
setup -c 'CREATE OPERATOR + (leftarg = text, rightarg = int, function = plus)'
q "$GW" -c BEGIN -c 'SELECT v + id FROM t WHERE id = 1' -c COMMIT >/dev/null
[ "$(calls)" = 2 ] || fail "the operator ran $(($(calls) - 1)) times"
