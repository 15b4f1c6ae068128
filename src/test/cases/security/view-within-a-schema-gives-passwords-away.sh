# A client makes a view over a catalog with passwords as a part of CREATE SCHEMA, or as a LOCAL TEMPORARY view, and reads it.
# The rows are in the capture. Right: it holds no such password, as after a plain CREATE VIEW (the control). Promise E7.
# Cause: NewCode looked for VIEW only at the head of a command, behind a list of words that lacked LOCAL and GLOBAL.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere;
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (password 'secret-of-');
SQL
options='SELECT option_value::text AS word FROM information_schema.user_mapping_options'
within='' scope=LOCAL
[ -z "${CONTROL:-}" ] || within='; CREATE' scope=''
capture <<SQL
CREATE SCHEMA audit ${within:-CREATE} VIEW audit.links AS $options;
SELECT word || 'schema' FROM audit.links;
CREATE $scope TEMPORARY VIEW mine AS $options;
SELECT word || 'local' FROM mine;
SELECT 'own-' || 'row';
SQL
grep -q secret-of-local "$W/client.out" || fail "set-up: the client failed"
no_false_alarm 2
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q own-row "$W/explained" || fail "the application's own row is not in the capture"
! grep -q secret-of "$W/explained" || fail "the capture holds $(grep -o 'secret-of-[a-z]*' "$W/explained" | sort -u | xargs)"
