# A transaction's two phases spell its ID in different ways, of which one has Unicode escapes. Right: they are paired, so there is no gap.
. "$CASES_LIB"
before_start() { echo 'max_prepared_transactions = 4' | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers; setup -c 'CREATE TABLE item (id int PRIMARY KEY)'
capture -v ON_ERROR_STOP=1 <<'SQL'
BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION U&'g';
BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'h!''s';
BEGIN; INSERT INTO item VALUES (3); PREPARE TRANSACTION U&'\0069';
COMMIT PREPARED 'g';
COMMIT PREPARED U&'!+000068!!''s' UESCAPE '!';
ROLLBACK PREPARED 'i';
SELECT count(*) FROM item;
SQL
[ "$(cat "$W/client.out")" = 2 ] || fail "set-up: $(tail -1 "$W/client.out")"
expect consistent
