# Rounding excused a sum that was a hundred times too high

Found by an independent model-run test of changes that a replay hides.

**How it showed.** A changed function multiplied what `sum` added by 100, and the result was only undecidable.

**Cause.** The order of rows moves a sum of floats, and the doubt excused any value.

**Fix.** In any order, a sum of n values is off by at most n times the unit roundoff times the sum of their sizes. When such a column differs, the replay runs the query again with the column's expression at both ends of
that range, taken four times as wide. Production's value outside it is a mismatch. The expression must be monotone in one `sum` or `avg` of values that are in no doubt, which a short list of forms proves.

A fixed tolerance lost: values that nearly cancel differ by any ratio on an unchanged server. A sum inside a view or a routine, a ratio of sums, and rows past the sample stay undecidable, as does all if the second query fails.

**Cost.** A second query for each such result that differs. The replay sends nothing behind such a statement until it is answered, and its directions hold production's sample.

**Tests.** `judging/float-sum-a-hundred-times-too-high`, and the script `float-sums-are-bounded`.
