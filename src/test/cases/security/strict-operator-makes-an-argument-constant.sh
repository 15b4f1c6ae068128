# A plain user's index passes a function `id + (ARRAY[1])[2]`. The planner folds that to NULL and calls the function, so a capture runs it as production's superuser.
# Right: the start is refused, as for other constant arguments, or the function runs only as its user. Promise: as for planned-code-is-not-run-as-the-admin.
# CONTROL=1 takes element 1, which is not null.
# Cause: base/PlannedCode.varies knows a null only by the word NULL, and takes any other argument that names a column for one that varies.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
element=$(trigger echo 2)
setup <<SQL
CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION shop.code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RAISE LOG ''marker of %'', current_user; RETURN n; END';
CREATE TABLE shop.t (id int); CREATE INDEX odd ON shop.t (shop.code(id + (ARRAY[1])[${element:-1}])); INSERT INTO shop.t VALUES (1);
SQL
! grep -q 'marker of postgres' "$W/production.log" || fail "set-up: the function ran as postgres"
cluster
if r capture start c >"$W/start.log" 2>&1; then stop; else grep -q odd "$W/start.log" || fail "set-up: $(tail -1 "$W/start.log")"; fi
! grep -q 'marker of postgres' "$W/production.log" || fail "clerk's function ran as postgres on production"
