# The test server's disk fills under a routine that swallows its errors, and the verdict is `regressions`. Right: `inconclusive`. Promises B3, R2.
# Cause: a fault is seen only in an error that reaches the client.
. "$CASES_LIB"
servers
mkdir "$W/small" && mount -t tmpfs -o "size=$([ -n "${CONTROL:-}" ] && echo 400m || echo 60m),uid=$(id -u postgres),mode=700" tmpfs "$W/small" || fail "set-up: mount"
after_finish() { umount "$W/small"; }
pg "$NEW/pg_ctl" -s -D "$W/test" stop
mv "$W/test/base" "$W/small/base" && ln -s "$W/small/base" "$W/test/base"
start_server "$NEW" test "$TP"
setup <<'SQL'
CREATE TABLE t (id int, note text);
CREATE FUNCTION import() RETURNS void LANGUAGE plpgsql AS $$BEGIN
  INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, 60000) id;
EXCEPTION WHEN OTHERS THEN NULL;
END$$;
SQL
capture -c 'SELECT import()' -c 'SELECT count(*) FROM t'
expect 'consistent|inconclusive'
