# Without row changes, a COPY gives its own keys, not ascending, to a table with a serial key and a random default. CONTROL=1 sorts them.
# Right: no mismatch. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), kg int)'
capture <<SQL
COPY parcel (id, kg) FROM STDIN WITH (FORMAT csv);
$(when 5 3),1
4,2
\\.
SELECT token FROM parcel WHERE id = 4;
SQL
no_false_alarm 1
