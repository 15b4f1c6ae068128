# Someone else's work went unseen where no trigger could note it

**Found by** independent model-run tests of faults during a replay.

| How it showed | Cause | Fix |
|---|---|---|
| `regressions` after a foreign `ALTER TYPE`, without a superuser | `CatalogVersions` has only relations, routines and schemas | Every other object is compared by its `Fingerprint`, as are new routines, and new tables that can hide a namesake. |
| `regressions` after a write to a table that the test URL's user may not alter | It has no guard | `UnguardedTables` digests its rows' versions at both ends. Any write puts differences in doubt. |
| `regressions` after a write to a new table, beside an `ALWAYS` event trigger | That trigger would have seen the guard being made | A superuser copies the guard's catalog row. Disabling the trigger for a moment would have made concurrent schema changes fail. |
| `consistent` though a setting under test was put back during the run | The change was only a doubt, which counts if something differs | It makes the run `inconclusive` in any case. |

**Cost.** Tables without a guard are read at a run's start and end. The run's own write to one also makes a difference `inconclusive`.

**Left.** Without a superuser, a table that the run makes has no guard: `restore/foreign-write-to-a-new-table-without-a-superuser`, expected to fail.
Doubting every difference beside such a table would hide the regressions of any migration.

**Tests.** In `restore/`: `foreign-change-of-a-type-is-a-regression`, `foreign-write-to-an-unguarded-table-is-a-regression`, `foreign-write-beside-an-always-trigger-is-a-regression`, `unguarded-table-hides-no-change`. `judging/setting-undone-during-a-run`.
