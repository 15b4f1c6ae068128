# A lost connection hid a wrong row

**Found by** an independent model-run test of resuming. Version 18 wrote another row than 15, and the resumed run was `consistent`.

**Cause.** The comparison of the lost database left out rows that later requests write. Before an obstacle or a schema change it was skipped, and reported no difference.

**Fix.** Whole tables are compared first. If they differ and that proves nothing, the lost attempt's requests run again. On a server with no known change, rows that later requests write are still left out and named.
Comparing each such row with all of production's versions of it would spare the repeat, and was not tried.
A second loss also takes no cut that the repeating attempt had not reached, which used to skip the comparison.

**Cost.** On a changed server with concurrent writers, a loss will usually repeat the whole attempt, after a second restore.

**Tests.** `slices/later-write-hides-a-lost-wrong-row`, `slices/later-obstacle-hides-a-lost-wrong-row`.
