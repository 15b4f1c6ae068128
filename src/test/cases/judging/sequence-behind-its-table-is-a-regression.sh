# A row was imported with its key, so the serial key's sequence is behind, and a client's insert fails with 23505. The replay hands that insert a spare
# value, which no row has, so it succeeds: `regressions` on an unchanged server. An identity does the same. In the control the imported key is far ahead.
# Right: no mismatch. Promises B3 and V1.
# Cause: Values.withhold doubts a failed statement only if Table.mayReject, although the value that was not recorded may itself have been the duplicate.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, kg int)' -c "INSERT INTO parcel VALUES ($(when 1 100), 5)"
insert='INSERT INTO parcel (kg) VALUES (7) RETURNING id'
capture -c "$insert" -c "$insert"
no_false_alarm 1
