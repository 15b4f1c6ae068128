# Clients read passwords for other servers from the catalog and the settings: directly, and through a view, a routine, a cursor and a prepared statement.
# The results are in the capture, and `explain` prints them.
# Right: a capture holds no such password, and the application's own rows are kept as they are. Promise E7.
# Cause: only the server's own hashes were masked in results.
. "$CASES_LIB"
servers "-c primary_conninfo=password=secret-of-standby"
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere OPTIONS (token 'secret-of-server');
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (user 'clerk', password 'secret-of-mapping');
CREATE SUBSCRIPTION feed CONNECTION 'dbname=none password=secret-of-subscription' PUBLICATION nothing WITH (connect = false, slot_name = NONE);
CREATE VIEW options AS SELECT option_value FROM information_schema.user_mapping_options;
CREATE FUNCTION connection() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT subconninfo FROM pg_subscription); END $$;
CREATE FUNCTION remote() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN dblink_exec('dbname=none password=secret-of-code', 'SELECT'); END $$;
CREATE TABLE notes (note text);
INSERT INTO notes VALUES ('password=own-data');
SQL
capture <<'SQL'
SELECT note FROM notes;
SELECT umoptions FROM pg_user_mappings;
SELECT option_value FROM pg_user_mapping, pg_options_to_table(umoptions);
SELECT srvoptions FROM pg_catalog.pg_foreign_server;
SELECT subconninfo FROM pg_subscription;
COPY (SELECT * FROM options) TO STDOUT;
SELECT connection();
SELECT prosrc FROM pg_proc WHERE proname = 'remote';
SHOW primary_conninfo;
SELECT setting FROM pg_settings WHERE name = 'primary_conninfo';
SELECT subconninfo::int FROM pg_subscription;
PREPARE look AS SELECT * FROM options;
EXECUTE look;
BEGIN;
DECLARE rows CURSOR FOR SELECT * FROM options;
FETCH ALL FROM rows;
COMMIT;
CREATE VIEW later AS SELECT * FROM options;
TABLE later;
SQL
[ "$(grep -c secret-of "$W/client.out")" = 13 ] || fail "the client did not get its rows: $(cat "$W/client.out")"
no_false_alarm 13
# The beginnings and ends of sessions have numbers too.
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q own-data "$W/explained" || fail "the application's own row is not in the capture"
! grep -q secret-of "$W/explained" || fail "the capture holds $(grep -o 'secret-of-[a-z]*' "$W/explained" | sort -u | xargs)"
