# Step 1 of "A first capture" in docs/guides/postgres.md. Production's `admin` is no superuser, as on a managed service, and the test
# server's `admin` is its only one. The step takes SUPERUSER from it for good, and so leaves every later role without LOGIN and its attributes.
# Right: the test URL's user keeps its rights, and the clients' users can log in. Promise: the step's '"already exists" does no harm'.
# Cause: pg_dumpall --roles-only follows each CREATE ROLE with an ALTER ROLE, which also strikes a role that exists.
. "$CASES_LIB"
before_start() { rm -r "$W/test"; pg "$NEW/initdb" -A trust -N -E UTF8 --locale=C -U admin -D "$W/test" >/dev/null; }
servers
setup -c "CREATE ROLE admin LOGIN CREATEDB CREATEROLE $([ -z "${CONTROL:-}" ] || echo SUPERUSER)" -c 'CREATE ROLE shop LOGIN'
test=postgresql://admin@127.0.0.1:$TP/postgres
SERVER=$test
cluster "${DIRECT/postgres@/admin@}"
r roles >"$W/guide.log" 2>&1 || fail "roles: $(tail -1 "$W/guide.log")"
got=$(q "$test" -c "SELECT (SELECT rolsuper FROM pg_roles WHERE rolname = 'admin'), (SELECT rolcanlogin FROM pg_roles WHERE rolname = 'shop')")
[ "$got" = 't|t' ] || fail "admin is a superuser | shop may log in: $got"
