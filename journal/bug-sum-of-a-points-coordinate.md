# A sum of a point's coordinate was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** `sum(place[0])` differed in its last digits with the rows in another order.

**Cause.** Only the two float types counted as floats, and not the shapes, arrays and rows that hold them.

**Fix.** Shapes and arrays of floats count as floats. The catalog says which of the database's own types and routines' results hold floats, and which names of fields never do, so an integer beside a float stays exact. A function's column definitions give its columns their types.

**Tests.** The script `floats-within-values`, and `DoubtRulesIT`.
