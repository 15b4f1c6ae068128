# Dynamic SQL makes a view over a catalog with passwords during a capture, and a client reads it. The row is in the capture.
# Right: it holds no such password. In the control the client makes the view itself. Promise E7.
# Cause: gateways learn of a new view only from a CREATE in a client's text. They miss one that is made past them too.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere;
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (password 'secret-of-other');
SQL
options='SELECT option_value FROM information_schema.user_mapping_options'
make="DO \$\$ BEGIN EXECUTE format('CREATE VIEW %I AS $options', 'made'); END \$\$"
[ -z "${CONTROL:-}" ] || make="CREATE VIEW made AS $options"
capture -c "$make" -c 'TABLE made'
grep -q secret-of "$W/client.out" || fail "set-up: the client read no password"
# `explain` shows the recorded rows of a request.
expect 'consistent|inconclusive'
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q 'TABLE made' "$W/explained" || fail "set-up: the read is not in the capture"
! grep -q secret-of "$W/explained" || fail "the capture holds the password"
