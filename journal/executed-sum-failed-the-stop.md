# An `EXECUTE` of a prepared sum made `capture stop` fail

Found by an independent model-run test of the bounds on sums of floats.

**How it showed.** After `EXECUTE` of a query with `sum(float8)`, each `capture stop` ended with an `IndexOutOfBoundsException`.

**Cause.** The columns in doubt were the prepared query's, and the select list that of the `EXECUTE`, which has none. Its recorded width was 0 too, so the two seemed to agree.

**Fix.** Only a column that the text lists is bounded. A sum behind `EXECUTE` that differs stays undecidable. It costs nothing.

**Tests.** `capture/executed-sum-fails-the-stop`, and the script `float-sums-in-other-forms`.
