# The stop's JSON did not tell of lost row changes

**Found by** an independent model-run test of captures under faults.

**How it showed.** After a long partition the row changes were lost, and `row_changes_lost` read as null in the JSON of `capture stop`.

**Cause.** Only a recording capture had that field. The stop gave a warning, which a script does not see.

**Fix.** The JSON of `stop`, and that of `show` afterwards, has `row_changes` and `row_changes_lost`.

**Test.** `row-changes/stop-hides-lost-row-changes`.
