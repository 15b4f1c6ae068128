# The test server computes the expected generated values

Found by an independent model-run test of physical clones.

**How it shows.** An upgraded clone stored other values in a generated column, and was `consistent`. An unchanged one gave a regression if the column's function had once been replaced.

**Cause.** `TableLoad` dropped the decoded values of stored generated columns, so the test server computed both sides.

**Fix.** A forecast moves the rows that it replaces to a temporary table whose generated columns are plain, and writes production's values there. This also holds for a slice's expected rows. A top-up must write the real table, so it compares its digests with a forecast's, and names any table that differs as unlike production's.

**Not chosen.** `DROP EXPRESSION` on the table itself needs its owner and a lock on all partitions, which several loaders share.

**Tests.** `clones/clone-computes-a-generated-column-anew`, `clones/upgraded-clone-hides-a-generated-column`.
