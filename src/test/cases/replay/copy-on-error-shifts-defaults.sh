# On PostgreSQL 18, a COPY with ON_ERROR ignore skips a bad line, whose random default is computed anyway. CONTROL=1 has no bad line.
# Right: no mismatch. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers "$ROWS"
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, kg int, token uuid DEFAULT gen_random_uuid())'
capture <<SQL
COPY parcel (kg) FROM STDIN WITH (ON_ERROR ignore);
1
$(when heavy 2)
3
\\.
SELECT * FROM parcel ORDER BY id;
SQL
no_false_alarm 1
