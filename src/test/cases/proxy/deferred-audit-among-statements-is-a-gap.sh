# A query of two writes commits, and so fires a deferred trigger that stores current_query(). Right: the capture is complete.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE account (cents int); CREATE TABLE audit (statement text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
SQL
cluster; start
q "$GW" -c "INSERT INTO account VALUES (5); $(trigger echo 'INSERT INTO account VALUES (6)')"
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log" || fail "capture stop: $(jq -c '.gaps // .' "$W/stop.json")"
