# During a capture, one gateway's client adds a deferred trigger, and another's later has its routine read current_query() by dynamic SQL.
# Right: the trigger alone makes no gap, and the audit then stores a simple write's text, as it does directly.
GATEWAYS=2
. "$CASES_LIB"
servers
setup -c "CREATE TABLE account (cents int); CREATE TABLE audit (statement text); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"
cluster; second=$(node production-gateway-2 url); first=$(node production-gateway-1 url)
defer() { q "$first" -c "CREATE CONSTRAINT TRIGGER $1 AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()"; }
r capture start plain >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
defer earlier; q "$second" -c 'INSERT INTO account VALUES (4)' -c 'DROP TRIGGER earlier ON account'
r capture stop plain >"$W/stop.log" 2>&1 || fail "capture stop: $(grep -i -m1 gap "$W/stop.log")"
start
defer note
q "$second" -c "CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE 'INSERT INTO audit VALUES (current_query())'; RETURN NULL; END \$\$"
q "$first" -c 'INSERT INTO account VALUES (5)'; q "$second" -c 'INSERT INTO account VALUES (6)'
stored=$(q "$DIRECT" -c 'TABLE audit' | xargs)
[ "$stored" = 'INSERT INTO account VALUES (5) INSERT INTO account VALUES (6)' ] || fail "the audit has: $stored"
