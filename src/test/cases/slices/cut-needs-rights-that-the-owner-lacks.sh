# A plain user owns a table, and either may not call set_config or may not use the schema of a column's type. The table has no user's code.
# No slice or stretch past a write to it can run: "permission denied for function set_config", or "for schema types".
# Right: consistent, as it is when the owner has those rights (the control). Promises L1 and L7.
# Cause: NetChanges.applyTo runs its statement as the owner, and that statement calls set_config and names each column's type.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE SCHEMA types;
GRANT USAGE ON SCHEMA types TO PUBLIC;
CREATE TYPE types.state AS ENUM ('open');
CREATE TABLE t (id int PRIMARY KEY, state types.state);
ALTER TABLE t OWNER TO clerk;
CREATE TABLE marker ();
SQL
trigger setup -c 'REVOKE USAGE ON SCHEMA types FROM PUBLIC; REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
capture -c "INSERT INTO t VALUES (1, 'open')" -c 'TABLE marker' -c 'TABLE t'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
