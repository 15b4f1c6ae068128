# Class: WRONG-ANSWER
# Right: a start rehearses few of many like tables, and still finds the one column whose collation the test server lacks.
. "$CASES_LIB"
servers
q "$SERVER" -c "ALTER SYSTEM SET log_statement = 'ddl'" -c 'SELECT pg_reload_conf()' >/dev/null
repeat 150 'CREATE TABLE t@ (id serial PRIMARY KEY, up int REFERENCES t1, name text)' | setup
cluster
start
made=$(grep -c 'CREATE TABLE "public"' "$W/test.log")
[ "$made" -gt 0 ] && [ "$made" -lt 10 ] || fail "$made tables were rehearsed"
r capture abort c >/dev/null

setup -c 'ALTER TABLE t99 ALTER name TYPE text COLLATE "POSIX"'
q "$SERVER" -c 'ALTER DATABASE template0 ALLOW_CONNECTIONS true'
q "${SERVER%/*}/template0" -c "UPDATE pg_collation SET collname = 'gone' WHERE collname = 'POSIX'"
! r capture start c >"$W/start.log" 2>&1 || fail "a capture that cannot be restored has begun"
grep -q 'could not restore it.*POSIX' "$W/start.log" || fail "capture start: $(tail -1 "$W/start.log")"
