# A routine assigns a table's regclass to a variable of type oid, and returns it. Right: no mismatch. CONTROL=1 keeps it a regclass.
# Cause: only TG_RELID is followed through assignments.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE parcel (id int)' \
  -c "CREATE FUNCTION source() RETURNS text LANGUAGE plpgsql AS \$\$DECLARE it $(when oid regclass); BEGIN it := 'parcel'::regclass; RETURN it; END\$\$"
q "$SERVER" -c 'CREATE TABLE other (id int)'
capture -c 'SELECT source()'
unchanged
