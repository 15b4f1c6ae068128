# A function makes the server send its client a notice about stop words, and a change ends that. The run is `consistent`. Right: at best `inconclusive`. Promise B2.
# Cause: a capture keeps none of the server's minor messages, since a cached plan sends fewer than a new one.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION fee(word text) RETURNS int LANGUAGE plpgsql AS 'BEGIN ${1:-} RETURN 1; END'"; }
servers; setup -c "$(code "PERFORM to_tsquery(''english'', word);")"
capture -c "SELECT fee('the')"
change -c "$(code)"; expect 'regressions|inconclusive'
