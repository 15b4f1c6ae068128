# A routine without dynamic SQL logs 'create account', and has the message "password '%' is too short". No call of it is replayed, so a change to it is `inconclusive`.
# Right: `consistent` when unchanged, and `regressions` after the change. Promises B2 and B9.
# Cause: Outside.isInCode takes any routine for a command on the server if one string begins with CREATE or ALTER and another has PASSWORD and a quote.
. "$CASES_LIB"
word=password; [ -z "${CONTROL:-}" ] || word=phrase
code() {
  echo "CREATE OR REPLACE FUNCTION sign_up(word text) RETURNS int LANGUAGE plpgsql AS \$\$ BEGIN
    IF length(word) < 3 THEN RAISE '$word ''%'' is too short', word; END IF;
    INSERT INTO events VALUES ('create account'); RETURN $1; END \$\$"
}
servers; setup -c 'CREATE TABLE events (what text)' -c "$(code 1)"
capture -c "SELECT sign_up('abcd')" -c 'SELECT * FROM events'
expect consistent
change -c "$(code 2)"; expect regressions
