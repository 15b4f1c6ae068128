# Right: an unchanged server gives no regression. What a restore cannot copy is named, and makes a difference inconclusive.
# Takes: something rare: a child table that allows nulls where its parent does not.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE parcel (id int, grams int $(trigger echo NOT NULL)); CREATE TABLE letter () INHERITS (parcel); ALTER TABLE letter ALTER grams DROP NOT NULL"
capture -c 'INSERT INTO letter VALUES (1)'
expect 'consistent|inconclusive'
