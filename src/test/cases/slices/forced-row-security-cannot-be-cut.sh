# A plain user's two tables have a check that calls that user's function. One has forced row security. The owner may not delete from the other,
# which clients only update. No slice or stretch past a write to either can run: "query would be affected by row-level security policy",
# or "permission denied for table". Right: consistent, as the whole replay is (the control). Promises L1 and L7.
# Cause: NetChanges.applyTo deletes and inserts through reprise.as_owner, which keeps to an owner who is stopped if the table has such code.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE SCHEMA shop AUTHORIZATION clerk;
SET ROLE clerk;
CREATE FUNCTION shop.valid(n int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT n > 0';
CREATE TABLE shop.item (id int PRIMARY KEY, tenant text, n int CHECK (shop.valid(n)));
ALTER TABLE shop.item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON shop.item USING (tenant = current_user);
CREATE TABLE shop.account (id int PRIMARY KEY, n int CHECK (shop.valid(n)));
INSERT INTO shop.account VALUES (1, 1);
REVOKE DELETE ON shop.account FROM clerk;
CREATE TABLE shop.marker ();
SQL
cluster
GW=${GW/postgres@/clerk@}
capture -c "INSERT INTO shop.item VALUES (1, 'clerk', 1)" -c 'UPDATE shop.account SET n = 2' -c 'TABLE shop.marker' -c 'TABLE shop.item'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
