# Right: an unchanged server gives no regression. What a restore cannot copy is named, and makes a difference inconclusive.
# Takes: plain use: a client drops what a failed CREATE INDEX CONCURRENTLY left before the capture.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE parcel (id int PRIMARY KEY, grams int); INSERT INTO parcel VALUES (1, 1$(trigger echo ' - 1'))"
q "$DIRECT" -c 'CREATE INDEX CONCURRENTLY by_ratio ON parcel ((id / grams))' 2>/dev/null
capture -c 'DROP INDEX by_ratio' -c 'TABLE parcel'
expect 'consistent|inconclusive'
