# A column of chance has no label, and a query uses it by the name that the server gives it, such as `timezone` or "case": in GROUP BY,
# in a subquery's ORDER BY under a LIMIT, or beside a function in FROM. After a harmless new index the replay gives `regressions`.
# Right: no mismatch. Promises B3 and V2.
# Cause: SelectList.nameOf lacks those names, and only a name that resolves to nothing counts as any column, and only of the sources.
. "$CASES_LIB"
servers
zone='' choice=''
[ -z "${CONTROL:-}" ] || zone='AS timezone' choice='AS "case"'
setup -c 'CREATE TABLE courier (id int PRIMARY KEY, town int)' -c 'INSERT INTO courier SELECT i, i % 3 FROM generate_series(1, 1000) i'
capture <<SQL
SELECT timezone, day FROM (SELECT clock_timestamp() AT TIME ZONE 'utc' $zone) t, generate_series(1, 2) day;
SELECT id FROM (SELECT id, CASE WHEN random() > 0.9 THEN 1 END $choice FROM courier ORDER BY "case", id LIMIT 5) c;
SELECT CASE WHEN random() > 0.5 THEN 1 END $choice, count(*) FROM courier GROUP BY "case";
SQL
change -c 'CREATE INDEX ON courier (town)'
no_false_alarm 3
