# Unseen work on the test database, and a swallowed fault, were called regressions

Found by independent model-run tests of faults.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A routine swallowed a full disk's error, and the next read was a mismatch. | Only an error that reached the client counted. | Each exception block gets a first handler that raises such a fault again. | `swallowed-full-disk-is-a-regression` |
| Someone wrote to a large object. | No trigger fires for a catalog. | What production left alone must not change in a run. If it does, no difference proves a regression. | `foreign-write-to-a-large-object` |
| Without event triggers, someone replaced a function beside captured schema changes. | Any change might be the run's own. | The same rule. | `foreign-change-beside-captured-ones` |

Both sides are compared by the same outline of the catalog, so a captured change that the outline lacks is not taken for someone else's. `own-changes-are-not-foreign` checks that.

| Option | Why not |
|---|---|
| Account for each transaction ID | IDs belong to the whole server, which clusters share. Only rows tell the database, and a `DROP` or `lo_unlink` leaves none. Those of a routine's subtransactions are not reported, and only a superuser reads those of large objects. |
| Count the database's sessions | Readers are allowed, and version 13 has no count. |
| Wrap `lo_put` and its kin | It needs a superuser, and renames functions in `pg_catalog`. |

**Left open.** Work on what production changed too, or on what the outline lacks: `foreign-revoke-beside-captured-changes`. Large objects that production wrote are in doubt anyway.

**Cost.** One more read of the large objects at a run's end, and without event triggers two of the catalog. Code that raises and catches one of the five faults itself ends a run as `inconclusive`.

An independent model-run test of this fix found a repeated `SET DEFAULT` taken for someone else's, so outlines leave defaults out: `security/repeated-default-is-taken-for-foreign-work`.
It also found that the added handler shows in a read of the routine's text, which is then undecidable. That is open: `security/handler-shows-in-a-routines-text`.
