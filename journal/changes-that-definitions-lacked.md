# Switched-off foreign keys and a changed built-in search were no change

**Found by** an independent model-run test of recording.

**How it showed.** After `DISABLE TRIGGER ALL`, or a change to the search configuration `english`, a run with applied or mended rows was `consistent`.

**Cause.** Such rows vouch for nothing once a definition has changed, and the definitions lacked a key's triggers and the configurations in `pg_catalog`.

**Fix.** A constraint's definition shows its triggers if any is not plainly enabled. Built-in configurations are listed, with their dictionaries. A restore by an earlier release has none, so there they count as unchanged.

The tester also saw a direct job's draws pass a lowered `MAXVALUE` once. That was not reproduced or changed.

**Cost.** About 30 more definitions.

**Tests.** `row-changes/direct-delete-hides-a-switched-off-foreign-key`, `mend-hides-a-switched-off-foreign-key`, `direct-insert-hides-a-changed-built-in-search`.
