# A query numbers the rows of a sorted subquery with `row_number() OVER ()`, beside a window that sorts by a random column. The server
# runs the sorting window first, so the numbers are random too. After a harmless new index the replay gives `regressions`.
# Right: no mismatch. Promises B3 and V2.
# Cause: Choices.window trusts Proofs.hasOneOrder, the order of the source, though another window of the level sorts the rows first.
. "$CASES_LIB"
servers
order=
[ -z "${CONTROL:-}" ] || order='ORDER BY id'
setup -c 'CREATE TABLE courier (id int PRIMARY KEY, town int)' -c 'INSERT INTO courier SELECT i, i % 3 FROM generate_series(1, 50) i'
capture -c "SELECT id, rank() OVER (ORDER BY lot), row_number() OVER ($order) FROM (SELECT id, random() AS lot FROM courier ORDER BY id) c"
change -c 'CREATE INDEX ON courier (town)'
no_false_alarm 1
