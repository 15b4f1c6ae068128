# A client picks one row with `ORDER BY random(), id FETCH FIRST ROW ONLY`. After a harmless new index the replay gives `regressions`,
# since it picks another row. With `FETCH FIRST 1 ROW ONLY` that is undecidable.
# Right: no mismatch. Promises B3 and V2.
# Cause: a FETCH with no count leaves Query.limits empty, so Queries.select takes the ORDER BY to decide no rows (`keepsAll`).
. "$CASES_LIB"
servers
count=
[ -z "${CONTROL:-}" ] || count=1
setup -c 'CREATE TABLE courier (id int PRIMARY KEY, town int)' -c 'INSERT INTO courier SELECT i, i % 3 FROM generate_series(1, 1000) i'
capture <<SQL
SELECT id FROM courier ORDER BY random(), id FETCH FIRST $count ROW ONLY;
SELECT id FROM courier ORDER BY random() FETCH NEXT $count ROW WITH TIES;
SQL
change -c 'CREATE INDEX ON courier (town)'
no_false_alarm 2
