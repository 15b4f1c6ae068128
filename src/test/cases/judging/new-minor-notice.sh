# A changed function makes the server send its client a notice about stop words. The run is `consistent`.
# Right: at best `inconclusive`, and `consistent` after a change that a statement with such a notice does not use. Promise B2.
# Cause: a capture keeps none of the server's minor messages, and a replay ignored its own.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION fee(word text) RETURNS int LANGUAGE plpgsql AS 'BEGIN ${1:-} RETURN 1; END'"; }
servers; setup -c "$(code)" -c 'CREATE TABLE note (body text)'
capture -c "SELECT fee('the')" -c "SELECT to_tsquery('english', 'the'), count(*) FROM note"
change -c 'CREATE INDEX ON note (body)' -c "$(code 'PERFORM 1;')"; expect consistent
change -c "$(code "PERFORM to_tsquery(''english'', word);")"; expect 'regressions|inconclusive'
