# Early in a capture come a TRUNCATE, a migration under an advisory lock, and a partition that a function makes. Later come another migration, and a trigger with dynamic SQL.
# Throughout, a trigger sends notifications, and the session has a prepared statement.
# Right: every cut stays, and the slices share one server. A changed setting gives `regressions`, which the report's command shows again.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
q "$SERVER" -c 'ALTER SYSTEM SET max_parallel_workers = 4' -c 'SELECT pg_reload_conf()' >/dev/null
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, n int);
CREATE TABLE parcel_audit (op text, id int);
CREATE TABLE staging (id int PRIMARY KEY);
CREATE TABLE versions (name text PRIMARY KEY);
CREATE TABLE scan (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
CREATE MATERIALIZED VIEW tally AS SELECT count(*) FROM parcel;
INSERT INTO staging VALUES (1), (2);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('INSERT INTO %I VALUES ($1, $2)', TG_ARGV[0]) USING TG_OP, NEW.id;
  RETURN NULL;
END $$;
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  PERFORM pg_notify('parcels', TG_OP || NEW.id || ' ' || NEW.n);
  RETURN NULL;
END $$;
CREATE TRIGGER announce AFTER INSERT OR UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION announce();
CREATE TRIGGER audit AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION audit('parcel_audit');
CREATE FUNCTION add_day(day int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('CREATE TABLE scan_%s PARTITION OF scan FOR VALUES IN (%1$s)', day);
END $$;
SQL
capture < <(
  cat <<'SQL'
LISTEN parcels; PREPARE one AS SELECT n FROM parcel WHERE id = $1;
INSERT INTO parcel VALUES (0, 0); TRUNCATE staging;
SELECT pg_try_advisory_lock(7);
BEGIN; ALTER TABLE parcel ADD more int DEFAULT 3, ADD seen timestamptz DEFAULT now(); UPDATE parcel SET more = 4;
CREATE TABLE crate (id serial PRIMARY KEY, n int); INSERT INTO versions VALUES ('1'); COMMIT;
SELECT pg_advisory_unlock(7);
REFRESH MATERIALIZED VIEW tally; SELECT add_day(1);
SQL
  repeat 80 'INSERT INTO parcel VALUES (@, @); INSERT INTO staging VALUES (@); INSERT INTO crate VALUES (@, @); INSERT INTO scan VALUES (1, @);
    SELECT * FROM parcel WHERE id = 0; EXECUTE one(@); TABLE tally; SELECT count(*) FROM staging; SELECT count(*) FROM parcel_audit'
  echo 'SELECT n = NULL FROM parcel WHERE id = 80; ALTER TABLE crate DROP n; DROP TABLE staging;'
  repeat 80 'UPDATE parcel SET n = n + 1 WHERE id = @; DELETE FROM crate WHERE id = @ RETURNING *'
  repeat 1200 'SELECT more FROM parcel WHERE id = @'
  echo 'SELECT pg_sleep(1.5);'
)
expect consistent --slices auto
! grep 'moves back' "$W/run.log" || fail "a cut has moved"
jq -e '.slices == 4 and .attempts == 1' "$W/run.json" >/dev/null || fail "$(jq -c '{slices, attempts}' "$W/run.json")"
r report "$(jq -r .run "$W/run.json")" | grep -c 'nothing about speed' >/dev/null || fail "the report does not say that the slices shared a server"
q "$SERVER" -c 'ALTER SYSTEM SET transform_null_equals = on' -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions --slices auto
again=$(r mismatches "$(jq -r .run "$W/run.json")" --json | grep -om1 -e '--from [0-9]* --until [0-9]*') || fail "the mismatch has no command"
read -ra stretch <<<"$again"
expect regressions "${stretch[@]}"
