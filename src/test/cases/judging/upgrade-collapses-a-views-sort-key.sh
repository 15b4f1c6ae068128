# An upgrade after which a view's computed column ties, and a query that sorts by it without showing it.
# Right: on another version, ties on a key that a function computes excuse no other order as a match.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
score='CASE WHEN power(0.5, days) > 0 THEN 0 ELSE days END'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY, days numeric)' -c 'INSERT INTO parcel VALUES (1, 100), (2, 90), (3, 80)' \
  -c "CREATE VIEW risk AS SELECT id, days, $score AS score FROM parcel"
query="SELECT id FROM risk ORDER BY $(when score "$score")"
capture -c "$query"
any
[ "$(q "$TGW" -c "$query")" != "$(cat "$W/client.out")" ] || fail "set-up: the versions do not differ"
[ "$got" != consistent ] || fail "a list that had no ties now comes in reverse, and the run is consistent"
