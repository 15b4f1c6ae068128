# psql's \gexec, the usual way to make a role only if it is missing.
# Right: a capture holds no login's password, and a statement that has one loses its strings.
. "$CASES_LIB"
servers
if [ -n "${CONTROL:-}" ]; then
  capture -c "CREATE ROLE clerk LOGIN PASSWORD 'MadeUpLogin'"
else
  capture <<'SQL'
SELECT format('CREATE ROLE clerk LOGIN PASSWORD %L', 'MadeUpLogin') WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'clerk') \gexec
SQL
fi
finds "$DIRECT" "pg_roles WHERE rolname = 'clerk'" || fail "set-up: the role was not made"
expect 'consistent|inconclusive'
seq 4 | xargs -n1 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
! grep -q MadeUp "$W/explained" || fail "the capture holds the new role's password"
