# Late in a capture, a session truncates a table, adds a column, makes a table and refreshes a view.
# Right: the cuts before that are allowed, and the later ones move back. An unchanged server is `consistent`, and a changed setting gives `regressions`.
# A stretch cannot end between the obstacle and the capture's end.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, n int);
CREATE TABLE staging (id int PRIMARY KEY);
CREATE MATERIALIZED VIEW tally AS SELECT count(*) FROM parcel;
SQL
capture < <(
  repeat 20 'INSERT INTO parcel VALUES (@, @); INSERT INTO staging VALUES (@); SELECT n = NULL FROM parcel WHERE id = @'
  trigger echo 'TRUNCATE staging; INSERT INTO staging VALUES (1); ALTER TABLE parcel ADD more int DEFAULT 3; CREATE TABLE crate AS TABLE parcel;
    INSERT INTO crate VALUES (0); REFRESH MATERIALIZED VIEW tally;'
  repeat 20 'UPDATE parcel SET n = n + 1 WHERE id = @; SELECT * FROM parcel WHERE id = @'
)
expect consistent --slices 4
grep -q 'moves back.*truncate' "$W/run.log" || [ -n "${CONTROL:-}" ] || fail "no cut has moved back to the TRUNCATE"
jq -e '.slices == 4' "$W/run.json" >/dev/null || fail "$(jq .slices "$W/run.json") slices are left"
expect consistent --from 50
trigger expect refused --from 50 --until 150
q "$SERVER" -c 'ALTER SYSTEM SET transform_null_equals = on' -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions --slices 4
