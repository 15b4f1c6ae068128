# The change under test partitions an audit table by its UUID, and the trigger takes a value back from its insert.
# With CONTROL=1 the key is another column. Right: no mismatch.
# The row is inserted anew to reach its partition, so the trigger's own insert would return no row. That replay is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"; . "${CASES_LIB%/*}/_exits.sh"
servers "$ROWS"; setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE audit (id uuid, k int);
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE kept int; BEGIN
  INSERT INTO audit VALUES (gen_random_uuid(), NEW.id) RETURNING k INTO STRICT kept; RETURN NULL; END $$;
CREATE TRIGGER a AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();
SQL
capture -c 'INSERT INTO t VALUES (1)'
key=k; trigger declare -g key=id
change -c "DROP TABLE audit; CREATE TABLE audit (id uuid, k int) PARTITION BY HASH ($key); CREATE TABLE a0 PARTITION OF audit FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
if [ $key = id ]; then
  exits 3 r replay c --no-restore
  grep -q 'audit is now partitioned by a time or ID that f() inserts' "$W/out" || fail "no cause: $(tail -1 "$W/out")"
else
  any
  jq -e '.mismatches == 0' "$W/run.json" >/dev/null || fail "a harmless change has mismatches"
fi
