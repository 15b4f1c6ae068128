# Late in a capture, a session writes to an unlogged table and updates a table that has no replica identity.
# Right: the cuts before that are allowed, and the later ones move back. An unchanged server is `consistent`, and a changed setting gives `regressions`.
# A stretch that ends between the obstacle and the capture's end has no rows to be compared with, and is never `consistent`.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, n int);
CREATE TABLE staging (id int);
CREATE UNLOGGED TABLE crate (id int);
SQL
capture < <(
  repeat 20 'INSERT INTO parcel VALUES (@, @); INSERT INTO staging VALUES (@); SELECT n = NULL FROM parcel WHERE id = @'
  trigger echo 'INSERT INTO crate VALUES (0); UPDATE staging SET id = 0;'
  repeat 20 'UPDATE parcel SET n = n + 1 WHERE id = @; SELECT * FROM parcel WHERE id = @'
)
expect consistent --slices 4
grep -q 'moves back.*unlogged' "$W/run.log" || [ -n "${CONTROL:-}" ] || fail "no cut has moved back to the unlogged write"
jq -e '.slices == 4' "$W/run.json" >/dev/null || fail "$(jq .slices "$W/run.json") slices are left"
expect consistent --from 50
trigger expect inconclusive --from 50 --until $(($(r capture show c --json | jq .requests) - 20))
q "$SERVER" -c 'ALTER SYSTEM SET transform_null_equals = on' -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions --slices 4
