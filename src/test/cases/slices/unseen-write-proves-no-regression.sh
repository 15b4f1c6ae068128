# Dynamic SQL that looks like a plain write also rewrites a table, which no row change shows. A later slice reads that.
# Right: the slices differ, the check of the cuts finds out why, and the run is no regression.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0);
CREATE FUNCTION run(more text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE t SET n = n + 1;' || more; END $$;
SQL
capture < <(
  echo "SELECT run('ALTER TABLE t ALTER n TYPE bigint USING n + 5');"
  repeat 40 'SELECT n FROM t WHERE id = 1'
)
expect inconclusive --slices 2
jq -r .reason "$W/run.json" | grep -q "do not lead to production's last rows" || fail "$(jq -r .reason "$W/run.json")"
expect inconclusive --from 30
