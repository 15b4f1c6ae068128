# With no superuser on either server, `check` lists all obstacles at once, and changes nothing.
# After `roles` and the other fixes it finds none, and the first capture replays as consistent.
. "$CASES_LIB"
NEW=$P18
servers '-c wal_level=logical'
setup <<'SQL'
CREATE ROLE admin LOGIN;
CREATE ROLE "Read Only";
CREATE ROLE shop LOGIN CREATEDB REPLICATION CONNECTION LIMIT 50 IN ROLE "Read Only";
ALTER ROLE shop SET search_path = "$user", public;
ALTER DATABASE app OWNER TO shop;
CREATE EXTENSION dblink;
CREATE SERVER other FOREIGN DATA WRAPPER dblink_fdw;
REVOKE EXECUTE ON FUNCTION clock_timestamp FROM PUBLIC;
SET ROLE shop;
CREATE TABLE t (id serial PRIMARY KEY);
ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY everyone ON t USING (true);
SQL
root=$SERVER SERVER=${SERVER/postgres@/admin@}
q "$root" -c 'CREATE ROLE admin LOGIN'
cluster "${DIRECT/postgres@/admin@}"
for url in "$DIRECT" "$root"; do q "$url" -c "ALTER ROLE admin SET log_statement = 'mod'"; done
r check --json >"$W/check.json" 2>"$W/check.log"
[ $? = 3 ] || fail "check did not exit 3: $(cat "$W/check.log")"
! grep -hE 'LOG: +(statement|execute)' "$W"/{production,test}.log || fail "check changed something"
for url in "$DIRECT" "$root"; do q "$url" -c 'ALTER ROLE admin RESET log_statement'; done
jq -r '.problems[] | "\(.blocks) \(.what) => \(.fix)"' "$W/check.json" | tee "$W/problems"
for wanted in 'true .*may not read public.t.* => .*pg_read_all_data, pg_stat_scan_tables' 'true .* => on production.*BYPASSRLS' 'true .*clock_timestamp' \
  'true .* => .*CREATEDB' 'true .*lacks the roles shop => .*reprise roles' 'true .*extension dblink' 'true the test server.* => .*BYPASSRLS' \
  'false .*--no-row-changes.*REPLICATION' 'false .*pg_read_binary_file' 'false .*session_replication_role'; do
  grep -q "^$wanted" "$W/problems" || fail "check does not list: $wanted"
done
r roles >"$W/roles.log" 2>&1
[ $? = 3 ] && grep -q CREATEROLE "$W/roles.log" || fail "roles did not ask for CREATEROLE"

setup -c 'GRANT pg_read_all_data, pg_stat_scan_tables TO admin; ALTER ROLE admin BYPASSRLS REPLICATION; DROP EXTENSION dblink CASCADE' \
  -c 'GRANT EXECUTE ON FUNCTION clock_timestamp TO PUBLIC; GRANT EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint) TO admin'
q "$root" -c 'ALTER ROLE admin CREATEDB CREATEROLE BYPASSRLS; GRANT SET ON PARAMETER session_replication_role TO admin'
r roles --json | jq -e '.created == ["Read Only", "shop"] and (.left_out | length == 1 and (.[0] | contains("REPLICATION")))' >/dev/null || fail "roles did other work"
r roles --json | jq -e '.created == []' >/dev/null || fail "roles made some twice"
account="SELECT rolcanlogin, rolcreatedb, rolconnlimit, rolconfig, pg_has_role(oid, 'Read Only', 'USAGE') FROM pg_roles WHERE rolname = 'shop'"
[ "$(q "$root" -c "$account")" = "$(q "$DIRECT" -c "$account")" ] || fail "shop differs: $(q "$root" -c "$account")"
r check --json >"$W/check.json" && jq -e '.problems == []' "$W/check.json" >/dev/null || fail "problems are left: $(cat "$W/check.json")"
GW=${GW/admin@/shop@}
capture -c 'INSERT INTO t DEFAULT VALUES RETURNING id'
expect consistent
