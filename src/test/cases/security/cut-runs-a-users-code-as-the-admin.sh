# A plain user's table has an index on that user's function, which only logs who runs it. While a slice or stretch is brought to its cut,
# the function runs as the test URL's superuser. In the whole replay (the control) it does not.
# Right: rows are written as their table's owner, as postgres-row-changes.md says. Promise T7.
# Cause: NetChanges.applyTo writes the table as the test URL's user, and not through reprise.as_owner.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE SCHEMA shop AUTHORIZATION clerk;
SET ROLE clerk;
CREATE FUNCTION shop.rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'ranked by %', current_user; RETURN n; END $$;
CREATE TABLE shop.t (id int PRIMARY KEY, n int);
CREATE INDEX ON shop.t (shop.rank(n));
CREATE TABLE shop.marker ();
SQL
cluster
GW=${GW/postgres@/clerk@}
capture -c 'INSERT INTO shop.t VALUES (1, 1)' -c 'TABLE shop.marker' -c 'TABLE shop.t'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
! grep -q 'ranked by postgres' "$W/test.log" || fail "clerk's function ran as postgres on the test server"
