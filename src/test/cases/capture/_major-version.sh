# The whole job, on one version of PostgreSQL.

# works_on MAJOR: with both servers of that version, a capture with row changes replays as `consistent`, whole and in slices,
# and a changed function gives `regressions`. CONTROL=1 takes 15.
works_on() {
  [ -n "${CONTROL:-}" ] || [ "$1" = 15 ] || OLD=${TMPDIR:-/tmp}/reprise-postgresql-$1/bin NEW=$OLD PATH=$OLD:$PATH
  servers '-c wal_level=logical -c max_slot_wal_keep_size=256MB'
  for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE tally'; done
  setup <<'SQL'
CREATE TYPE state AS ENUM ('open', 'sent');
CREATE DOMAIN kilos AS numeric CHECK (VALUE > 0);
CREATE TABLE depot (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text UNIQUE, parcels int DEFAULT 0);
CREATE TABLE parcel (id serial, depot int REFERENCES depot, kg kilos, grams numeric GENERATED ALWAYS AS (kg * 1000) STORED,
  state state DEFAULT 'open', label uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(), PRIMARY KEY (id)) PARTITION BY RANGE (id);
CREATE TABLE parcel_1 PARTITION OF parcel DEFAULT;
CREATE FUNCTION price(kg numeric) RETURNS numeric LANGUAGE sql AS 'SELECT kg * 2';
CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE depot SET parcels = parcels + 1 WHERE id = NEW.depot; RETURN NULL; END $$;
CREATE TRIGGER counted AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION counted();
CREATE VIEW bill AS SELECT id, price(kg) FROM parcel;
CREATE INDEX ON depot (lower(name));
GRANT USAGE ON SEQUENCE depot_id_seq TO tally;
INSERT INTO depot (name) VALUES ('north'), ('south');
INSERT INTO parcel (depot, kg) VALUES (1, 1);
SQL
  ! declare -F after_set_up >/dev/null || after_set_up
  cluster
  start
  { repeat 10 'INSERT INTO parcel (depot, kg) VALUES (1 + @ % 2, @) RETURNING *'
    echo "INSERT INTO depot (name) VALUES ('north') ON CONFLICT (name) DO UPDATE SET parcels = 0; INSERT INTO parcel (kg) VALUES (-1);"
    echo "ALTER TABLE depot ADD town text; BEGIN; SAVEPOINT s; DELETE FROM parcel; ROLLBACK TO s; UPDATE parcel SET state = 'sent'; COMMIT;"
    echo "SET ROLE tally; SELECT nextval('depot_id_seq'); RESET ROLE;"
    repeat 10 'SELECT * FROM bill JOIN parcel USING (id) JOIN depot ON depot.id = depot WHERE bill.id = @'
  } | q "$GW" >"$W/client.out" 2>&1
  stop
  [ "$(grep -c ERROR "$W/client.out")" = 1 ] || fail "the client's errors are: $(grep ERROR "$W/client.out")"
  expect consistent
  [ "$1" = 13 ] || expect consistent --slices 2 # Row changes need 14.
  change -c "CREATE OR REPLACE FUNCTION price(kg numeric) RETURNS numeric LANGUAGE sql AS 'SELECT kg * 3'"
  expect regressions
}
