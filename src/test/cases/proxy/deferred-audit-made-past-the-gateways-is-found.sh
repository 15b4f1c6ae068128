# During a capture, a bypassing session makes two deferred triggers. The first is harmless, beside an older audit. The second reaches current_query() by another routine and a default.
# Right: only the second ends the probing, so that writes soon store their own text.
. "$CASES_LIB"
servers '-c log_statement=all'
setup <<'SQL'
CREATE TABLE account (cents int); CREATE TABLE loan (cents int); CREATE TABLE history (statement text);
CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (current_query()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER remember AFTER INSERT ON loan INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION remember();
CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM sum(cents) FROM account; RETURN NULL; END';
SQL
cluster; start
setup -c 'CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance()'
looks() { grep -c 'WHERE tgdeferrable AND NOT tgisinternal' "$W/production.log"; }
has_looked() { [ "$(looks)" -ge "$1" ]; }
await has_looked $(($(looks) + 2))
[ "$(q "$GW" -c 'SELECT count(*) > 0 FROM pg_prepared_statements')" = t ] || fail "a harmless trigger has ended the probing"
setup <<'SQL'
CREATE TABLE audit (n serial, statement text DEFAULT current_query());
CREATE FUNCTION jot() RETURNS void LANGUAGE sql AS 'INSERT INTO audit DEFAULT VALUES';
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM jot(); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
SQL
stores_its_text() { [ "$(q "$GW" -c 'INSERT INTO account VALUES (5)' -c 'SELECT statement FROM audit ORDER BY n DESC LIMIT 1')" = 'INSERT INTO account VALUES (5)' ]; }
eventually stores_its_text || fail "the audit still gets the gateway's COMMIT"
