# Dynamic SQL has a command on the server behind dollar quotes, escapes and nested comments, or has such a command's words inside them.
# Right: the first kind is stopped, and the second is replayed. Promises T7 and B2.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE steps (id int, command text);
CREATE FUNCTION step(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command FROM steps WHERE id = n; END $$;
INSERT INTO steps VALUES
  (1, $s$SELECT $q$Print it; copy to Bob$q$, $$it's; drop role x$$, E'\'; create user y', '\', '; drop role z'$s$),
  (2, $s$SELECT 1 AS "it's" /* a /* b */ ; drop role x */, 2 AS a$$b, 3 label FROM (SELECT 1 role) r JOIN steps comment ON role = id$s$),
  (3, $s$SELECT $$'$$, '$$'; COMMENT ON ROLE postgres IS 'a'$s$),
  (4, $s$SELECT $q$a$b$q$, '\'; COMMENT ON ROLE postgres IS 'b'$s$);
SQL
capture -c 'SELECT step(1)' -c 'SELECT step(2)'
! grep -q ERROR "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
expect consistent
for n in 3 4; do
  r capture delete c >/dev/null 2>&1
  capture -c "SELECT step($n)"
  expect inconclusive
  grep -q 'outside the test database' "$W/run.json" || fail "step $n was not stopped"
done
