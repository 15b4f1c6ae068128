# Conditions confined reads that they do not confine

**Found by** an independent model-run test of the ordering. Four forms gave false regressions, since a read was stamped on too few rows.

**Cause.** `MERGE`'s `ON` was taken for an inner join. Every subquery in `FROM` was taken as `LATERAL`, and a subquery in `ON` saw tables outside its join. `= NULL` matched nothing, even under `transform_null_equals`. A function in `VALUES` was taken to give one row.

**Fix.** `MERGE` has the kind of join that its actions ask for. The parser keeps `LATERAL`, and hidden sources are out of the scope. `= NULL` confines nothing. `VALUES` with a set has no known number of rows.

**Left.** A compiled extension's function that returns a set is not known to, since the catalog does not say.

**Tests.** `ordering/merge-reads-only-matching-source-rows`, and pairs in `objects-in-order.txt`.
