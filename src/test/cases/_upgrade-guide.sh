# follow_guide ATTRIBUTES: steps 1 to 3 of "Testing an upgrade" in docs/postgres.md, from 15 to 18, with an `admin` who has those attributes on the test server.
# Both servers ask for passwords, of which some are MD5 hashes. Production's `admin` is read-only by default. It is read after CASES_LIB.
follow_guide() {
  guide=$(sed -n '/^## Testing an upgrade$/,/^ *reprise up /p' docs/postgres.md | sed -n '/^ *OLD=/,$p' | sed '1d;$d')
  before_start() { sed -i '1i host all admin,shop,clerk 127.0.0.1/32 md5' "$W"/{production,test}/pg_hba.conf; }
  NEW=$P18
  servers
  export REPRISE_PRODUCTION_PASSWORD=old REPRISE_TEST_PASSWORD="sesame, \"it's\" \\n" REPRISE_CONTROL_PASSWORD
  REPRISE_CONTROL_PASSWORD=$REPRISE_TEST_PASSWORD
  setup <<'SQL'
CREATE ROLE shop LOGIN PASSWORD 'shop';
SET password_encryption = md5;
CREATE ROLE clerk LOGIN PASSWORD 'clerk';
CREATE ROLE admin LOGIN PASSWORD 'old' IN ROLE pg_read_all_data;
ALTER ROLE admin SET default_transaction_read_only = on;
ALTER ROLE clerk SET TimeZone = 'Asia/Tokyo';
ALTER DATABASE app OWNER TO shop;
SET ROLE shop;
CREATE TABLE seen (who text, zone text);
GRANT ALL ON seen TO clerk;
SQL
  q "$SERVER" -v ON_ERROR_STOP=1 -c 'SET password_encryption = md5' -c "CREATE ROLE admin LOGIN $1 PASSWORD \$\$$REPRISE_TEST_PASSWORD\$\$" \
    -c "ALTER ROLE admin SET log_statement = 'all'" 2>/dev/null || fail "set-up: no admin"
  logged=$(wc -l <"$W/test.log") SERVER=${SERVER/postgres@/admin@}
  (cd "$W" && OLD=${DIRECT/postgres@/admin@} NEW=$SERVER SPARE=$SERVER bash -c "$guide") >"$W/guide.log" 2>&1
  for user in admin shop clerk; do
    got=$(PGPASSWORD=$REPRISE_TEST_PASSWORD q "${SERVER/admin@/$user@}" -c 'SHOW default_transaction_read_only' 2>&1)
    [ "$got" = off ] || wrong+="default_transaction_read_only as $user: $got. "
  done
  [ -z "${wrong:-}" ] || fail "$wrong"
  ! tail -n +$((logged + 1)) "$W/test.log" | grep sesame || fail "the password is in the server's log"
  [ "$1" = SUPERUSER ] || PGPASSWORD=$REPRISE_TEST_PASSWORD q "$SERVER" -c 'GRANT shop, clerk TO admin'

  cluster "${DIRECT/postgres@/admin@}"
  start
  for user in shop clerk; do
    PGPASSWORD=$user q "${GW/admin@/$user@}" -c "INSERT INTO seen VALUES (current_user, '2020-01-01 00:00Z'::timestamptz) RETURNING *" >/dev/null || fail "$user cannot use the gateway"
  done
  stop
  expect consistent
  ! grep -q 'could not log in' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
}
