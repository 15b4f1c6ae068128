# A function makes the server send its client a notice about stop words, and a change ends that. Right: `inconclusive`, and `consistent` after a change to other code. Promise B2.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION fee(word text) RETURNS int LANGUAGE plpgsql AS 'BEGIN ${1:-} RETURN 1; END'"; }
servers; setup -c "$(code "PERFORM to_tsquery(''english'', word);")"
capture -c "SELECT fee('the')"
change -c "$(code)"; expect inconclusive
grep -q "got none of the server's notices" "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
change -c "CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1'"; expect consistent
