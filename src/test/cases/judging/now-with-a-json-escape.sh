# JSON spells "now" with an escape, and the statement takes it as a time. CONTROL=1 spells it plainly.
# Right: no mismatch on an unchanged server.
# Cause: the search for time words in documents does not decode \uXXXX.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE ev (id serial PRIMARY KEY, at timestamptz)'
capture -c "INSERT INTO ev (at) VALUES (('{\"at\":\"$(when 'n\u006fw' now)\"}'::jsonb->>'at')::timestamptz)" -c 'TABLE ev'
unchanged
