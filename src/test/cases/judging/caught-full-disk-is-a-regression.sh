# The test server's disk fills under a routine that wraps its errors, with WHEN OTHERS THEN RAISE, and the verdict is `regressions`.
# Right: `inconclusive`, as for the same write outside a routine. Promises B3, R2.
# Cause: Errors.isFault sees a fault only in the error that reaches the client, and not if RAISE gave it, even with SQLSTATE 53100.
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
EXCEPTION WHEN OTHERS THEN RAISE 'the import failed: %', SQLERRM USING ERRCODE = SQLSTATE;
END$$;
SQL
capture -c 'SELECT import()' -c 'SELECT count(*) FROM t'
expect 'consistent|inconclusive'
