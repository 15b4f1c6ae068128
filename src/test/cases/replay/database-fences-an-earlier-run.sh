# A run stops before its write, and another prepares the same database. A session then comes with the first run's token, as from a gateway that was cut off.
# Right: the database itself now ends any session of an earlier attempt that writes or changes the schema.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_paused-replays.sh"
token() { q "$database" -c "SELECT obj_description('reprise'::regnamespace)"; }
expect inconclusive --no-restore --until 1
earlier=$(token)
expect consistent --no-restore
for statement in 'UPDATE t SET n = n + 1' 'CREATE TABLE u ()' 'DO $$BEGIN DELETE FROM t; EXCEPTION WHEN OTHERS THEN NULL; END$$'; do
  q "$database" -c "SET reprise.run = '$earlier'" -c "$statement" 2>&1 | grep -q FATAL || fail "the session outlived $statement"
done
[ "$(q "$database" -c "SELECT n, to_regclass('u') FROM t")" = '1|' ] || fail "a write of the earlier attempt took effect"
