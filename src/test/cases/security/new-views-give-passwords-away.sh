# A view over a catalog with passwords is made, replaced or renamed during a capture, and read through another gateway, older code or an older PREPARE.
# The rows are in the capture. Right: it holds no such password, and keeps the rows of other new views. Promise E7.
# Cause: only the gateway that a CREATE passed knew of it, and only under that one name.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere;
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (password 'secret-of-');
CREATE VIEW harmless AS SELECT '' AS word;
CREATE VIEW above AS TABLE harmless;
CREATE FUNCTION reader() RETURNS text LANGUAGE sql AS 'TABLE above';
SQL
GATEWAYS=2 cluster; start
"$PY" - "$(node production-gateway-1 url)" "$(node production-gateway-2 url)" <<'PY' || fail "set-up: the client failed"
import psycopg, sys
a, b = (psycopg.connect(url, autocommit=True, prepare_threshold=None) for url in sys.argv[1:])
assert a.info.port != b.info.port
def read(session, sql): assert session.execute(sql).fetchone()[0].startswith("secret-of-"), sql
options = "SELECT option_value::text COLLATE \"default\" AS word FROM information_schema.user_mapping_options"
a.execute("CREATE VIEW plain AS SELECT 'own-' AS word")
b.execute("PREPARE look AS SELECT word || 'prepared' FROM harmless")
b.execute("CREATE VIEW newer AS TABLE harmless")
a.execute("CREATE OR REPLACE VIEW harmless AS " + options)
read(b, "EXECUTE look")
read(b, "SELECT word || 'replaced' FROM harmless")
read(a, "SELECT word || 'above' FROM above")
read(a, "SELECT reader() || 'routine'")
read(a, "SELECT word || 'newer' FROM newer")
a.execute("CREATE VIEW public.made AS " + options)
read(b, "SELECT word || 'made' FROM made")
a.execute("CREATE FUNCTION caller() RETURNS text LANGUAGE sql AS 'TABLE made'")
read(b, "SELECT caller() || 'caller'")
a.execute("ALTER VIEW made RENAME TO renamed")
read(b, "SELECT word || 'renamed' FROM renamed")
a.execute("DO $$ BEGIN IF true THEN CREATE VIEW of_block AS TABLE renamed; END IF; END $$")
read(b, "SELECT word || 'block' FROM of_block")
b.execute("SELECT word || 'row' FROM plain")
PY
stop
no_false_alarm 9
# The beginnings and ends of sessions have numbers too.
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q own-row "$W/explained" || fail "the application's own row is not in the capture"
! grep -q secret-of "$W/explained" || fail "the capture holds $(grep -o 'secret-of-[a-z]*' "$W/explained" | sort -u | xargs)"
