# A session holds PREPAREs from before the start that no longer parse: on a dropped table, a dropped column, and another search path.
# It then executes them, in vain and with success, and deallocates one. With CONTROL=1 it has prepared none. Right: `consistent`. Promise B2.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, old int); INSERT INTO t VALUES (1); CREATE SCHEMA tenant; CREATE TABLE tenant.u (id int); INSERT INTO tenant.u VALUES (7)'
cluster
{ trigger cat <<'SQL'
CREATE TABLE batch (id int); PREPARE fill (int) AS INSERT INTO batch VALUES ($1); DROP TABLE batch;
PREPARE "Old" AS SELECT old FROM t; ALTER TABLE t DROP old;
SET search_path = tenant; PREPARE ids AS SELECT id FROM u; RESET search_path;
SQL
  echo "\\! $REPRISE capture start c >$W/start.log 2>&1"
  cat <<'SQL'
EXECUTE fill (1); CREATE TABLE batch (id int); EXECUTE fill (2); EXECUTE fill (3); SELECT sum(id) FROM batch;
BEGIN; EXECUTE "Old"; ROLLBACK; DEALLOCATE "Old"; EXECUTE "Old"; PREPARE "Old" AS SELECT id FROM t; EXECUTE "Old";
EXECUTE ids; SET search_path = tenant; EXECUTE ids; DEALLOCATE ALL; EXECUTE ids;
SQL
} | q "$GW" >"$W/client.out" 2>"$W/client.err"
stop
[ -n "${CONTROL:-}" ] || [ "$(xargs <"$W/client.out")" = '5 1 7' ] || fail "the client got: $(xargs <"$W/client.out")"
expect consistent
