# A report sums floats and gathers names with `GROUP BY ROLLUP (id)`, on the primary key. Its total takes all rows, in the order of the
# plan. After the table is clustered in another order, that total differs and the replay gives `regressions`.
# Right: no mismatch, as with `ROLLUP (town)`. Promises B3 and V2: "a sum of floats" and `string_agg` with no order are in doubt.
# Cause: Proofs.inGroup takes all of Scope.groups as equal within a group, also under grouping sets, so Choices.aggregate sees one row.
. "$CASES_LIB"
servers
by=id
[ -z "${CONTROL:-}" ] || by=town
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY, town int, kg float8, label text)' \
  -c "INSERT INTO parcel SELECT i, i % 3, 1.0 / i, 'p' || i FROM generate_series(1, 50) i" -c ANALYZE
capture <<SQL
SELECT $by, sum(kg) FROM parcel GROUP BY ROLLUP ($by);
SELECT $by, string_agg(label, ',') FROM parcel GROUP BY ROLLUP ($by);
SQL
change -c 'CREATE INDEX back ON parcel (id DESC)' -c 'CLUSTER parcel USING back'
no_false_alarm 2
