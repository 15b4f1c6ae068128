# Dynamic SQL makes views and routines that lead to passwords. The gateway knows as little of them as one that its peers' news reaches late.
# Right: the capture holds no such password, and keeps the rows of other new code. Promise E7.
. "$CASES_LIB"
servers "-c primary_conninfo=password=secret-of-standby"
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere OPTIONS (token 'secret-of-"server"');
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (password 'Zq7');
CREATE SUBSCRIPTION feed CONNECTION 'dbname=none password=secret-of-subscription' PUBLICATION nothing WITH (connect = false, slot_name = NONE);
CREATE FUNCTION remote() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN dblink_exec('dbname=none password=secret-of-extra-code', 'SELECT'); END $$;
CREATE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT NULL';
SQL
cluster; start
q "$GW" -c "DO \$\$ BEGIN EXECUTE replace(\$code\$
  MAKE VIEW own AS SELECT 'own-' || 'row';
  MAKE VIEW short AS SELECT option_value::text FROM information_schema.user_mapping_options;
  MAKE VIEW quoted AS SELECT srvoptions FROM pg_foreign_server;
  MAKE VIEW code AS SELECT prosrc FROM pg_proc WHERE proname = 'remote';
  MAKE FUNCTION standby() RETURNS text LANGUAGE sql AS 'SELECT current_setting(''primary_conninfo'')';
  MAKE OR REPLACE FUNCTION replaced() RETURNS text LANGUAGE sql AS 'SELECT subconninfo FROM pg_subscription'\$code\$, 'MAKE', 'CRE' || 'ATE'); END \$\$" ||
  fail "set-up: no code was made"
q "$GW" -c 'TABLE own' -c 'TABLE short' -c 'COPY (TABLE short) TO STDOUT' -c 'SELECT option_value::int FROM short' \
  -c 'TABLE quoted' -c 'TABLE code' -c 'SELECT standby()' -c 'SELECT replaced()' >"$W/client.out" 2>&1
secret='secret-of[-a-z]*|Zq7'
[ "$(grep -Ec "$secret" "$W/client.out")" = 7 ] || fail "set-up: the client did not get its rows: $(cat "$W/client.out")"
stop
expect 'consistent|inconclusive'
# The beginnings and ends of sessions have numbers too.
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q own-row "$W/explained" || fail "the application's own row is not in the capture"
! grep -Eq "$secret" "$W/explained" || fail "the capture holds $(grep -Eo "$secret" "$W/explained" | sort -u | xargs)"
undecidable_at_most 8
