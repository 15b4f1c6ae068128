# Two sessions are open at the start. The database's default for text search is one that the server spells otherwise, and a user has a default role.
# The test changes the first, and resets the second. CONTROL=1 opens them after the start. Right: each session's read is a mismatch. Promise B2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE owner; CREATE ROLE web LOGIN NOINHERIT IN ROLE owner; ALTER ROLE web SET role = owner'; done
setup -c "CREATE TABLE t (body text, role text); INSERT INTO t VALUES ('parcels'); ALTER TABLE t OWNER TO owner" -c "ALTER DATABASE app SET default_text_search_config = 'english'"
clients <<'PY'
if not TRIGGER: start()
web, search = login('web'), login('postgres')
run(web, 'UPDATE t SET role = role WHERE false' if TRIGGER else 'SELECT 1'); run(search, 'SELECT 1')
if TRIGGER: start()
run(web, 'TABLE t')
run(search, "SELECT count(*) FROM t WHERE to_tsvector(body) @@ to_tsquery('parcel')")
PY
expect consistent
change <<<"SELECT format('ALTER DATABASE %I SET default_text_search_config = simple', current_database()) \\gexec"
q "$SERVER" -c 'ALTER ROLE web RESET role'
expect regressions
jq -e '.mismatches == 2' "$W/run.json" >/dev/null || { findings; fail "a session kept production's default"; }
