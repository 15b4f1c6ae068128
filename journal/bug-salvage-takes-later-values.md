# A salvage took generated values from after its end

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Without row changes, a token was inserted by its default, and rotated after a gateway was killed. The salvage gave `regressions` on an unchanged server.

**Cause.** A stop finds generated values in the last rows, unless a recorded statement overwrote them. A salvage that ends early kept the real stop's rows, and dropped the statements after its end.

**Fix.** It uses none of those rows. Keeping the rows whose `xmin` its last snapshot sees was weighed: a later delete would then shift the values of one transaction's rows.

**Cost.** In such a salvage, a generated value that no probe or `RETURNING` showed is unknown, and reads of it are undecidable.

**Test.** `capture/salvage-takes-generated-values-from-after-its-end`.
