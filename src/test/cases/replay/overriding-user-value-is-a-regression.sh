# Right: identities give no mismatch on an unchanged server.
# Takes: plain use without row changes: a row is copied with INSERT … OVERRIDING USER VALUE.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE parcel (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, grams int); INSERT INTO parcel (grams) VALUES (5)'
capture -c "INSERT INTO parcel $(when 'OVERRIDING USER VALUE SELECT *' '(grams) SELECT grams') FROM parcel WHERE id = 1 RETURNING id" -c 'SELECT * FROM parcel'
unchanged
