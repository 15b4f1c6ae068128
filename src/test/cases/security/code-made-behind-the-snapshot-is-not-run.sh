# After a stop's snapshot, and before the read of a table, a plain user gives that read a way to run a function: an index, statistics, a new body,
# or a view in the table's place. The user's transaction holds the reader up at a lock, on the table or only on an index, and commits once it waits.
# Right: each stop ends well, and the function never runs as the superuser of production's URL.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster
waiting="pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND application_name LIKE 'reprise % reads %'"
n=0
for change in 'LOCK shop.t; CREATE INDEX ON shop.t (id) WHERE id = shop.code(1)' \
  'REINDEX INDEX shop.t_pkey; CREATE STATISTICS shop.odd ON (id + shop.code(1)) FROM shop.t' \
  "REINDEX INDEX shop.t_pkey; CREATE OR REPLACE FUNCTION shop.twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * shop.code(2)'" \
  'ALTER TABLE shop.t RENAME TO u; CREATE VIEW shop.t AS SELECT shop.code(1) AS id'; do
  n=$((n + 1))
  setup <<'SQL'
SET client_min_messages = error; DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION shop.code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', current_user; RETURN n; END $$;
CREATE FUNCTION shop.twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * 2';
CREATE TABLE shop.t (id int PRIMARY KEY); INSERT INTO shop.t VALUES (1);
SQL
  [[ $change != *twice* ]] || setup -c 'CREATE INDEX ON shop.t (shop.twice(id))'
  r capture start "c$n" >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
  exec 3> >(q "${GW/postgres@/clerk@}" >/dev/null)
  echo "BEGIN; $change; SELECT 'changed';" >&3
  await finds "$DIRECT" "pg_locks WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation'"
  r capture stop "c$n" >"$W/stop.log" 2>&1 3>&- & stopping=$!
  await finds "$DIRECT" "$waiting"
  echo 'COMMIT;' >&3; exec 3>&-
  wait $stopping || fail "capture stop: $(tail -1 "$W/stop.log")"
  ! grep -q 'marker of postgres' "$W/production.log" || { ran+="[$change] "; : >"$W/production.log"; }
done
[ -z "${ran:-}" ] || fail "clerk's function ran as postgres after $ran"
