# A stretch hid a migration's wrong rows

**Found by** an independent model-run test of verdicts.

**How it showed.** A transaction made an index and updated rows, which version 18 computes otherwise. A stretch around it was `consistent`, and the whole replay had `regressions`.

**Cause.** The expected digests came from a second database on the test server, which ran that transaction again. So 18 was compared with itself. In a sliced run the last slice noticed, unless a later row change replaced the row.

**Fix.** On a changed server, `RerunRows` holds the second database against production's row changes, right after each such transaction of the slice. What no row change shows is an untested part if the change may reach its statement.

The first fix forgot a stretch that is resumed behind such a transaction, which was `consistent` again. Those of lost attempts are now checked too.

**Options that lost.** Writing production's rows over the rerun's would give `regressions`, but would spoil the expected rows of any migration that retypes a column after it has written it. Taking the second database on to the capture's end misses rows that are overwritten later.

**Cost.** One look-up for each row that such a transaction wrote. The verdict is `inconclusive` and names the row, where a whole replay says `regressions`.

**Tests.** `slices/stretch-hides-a-migrations-wrong-rows` and `slices/resumed-stretch-hides-a-migrations-wrong-rows`.
