# The total of a `ROLLUP` on a key was taken for one row

Found by an independent model-run test with random queries.

**How it showed.** `sum(float8)` or `string_agg` under `GROUP BY ROLLUP (id)` was a regression once the table was clustered in another order.

**Cause.** The rows of a group were taken to be equal in all that the query groups by. Those of a total are not.

**Fix.** Under `ROLLUP`, `CUBE` and `GROUPING SETS`, the grouped expressions prove nothing about an aggregate's rows.

**Cost.** That also goes for an expression which is in every set, so such an aggregate may be in doubt needlessly.

**Tests.** `judging/rollup-of-a-key-has-one-row`, and the script `float-sums-in-other-forms`.
