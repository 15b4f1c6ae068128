# A routine that locks a table was taken to catch lock timeouts

Found by generated seeds 80010 and 80038, whose planted change gave `inconclusive`. A procedure with `LOCK` or `TRUNCATE` ran for longer than its session's `lock_timeout`, was put in doubt, and tainted every table.

**Cause.** Code that locks or defines is *opaque*, so that it is ordered against everything. `LockTimeouts` took all opaque code to have handlers.

**Fix.** Opaque code counts only if a part of it was not read: it has a doubt, or a `CASCADE`.

**Test.** The script `lock-in-a-routine-catches-no-timeout`, whose change gave `inconclusive` before.

## It also counted as a write of every row

With that fixed, those seeds and two more still gave `inconclusive`. Opaque code reads and changes everything. So under REPEATABLE READ it may have taken any key that another session had freed, which no run settles.
It also carried any taint to every table.

**Fix.** Code that is opaque only for its `LOCK`s takes the lock on everything, as a client's own `LOCK` does, and reads and changes only what was followed (`Effects.mayWriteAnyRow`). Code that truncates or defines is as before.

**Test.** The script `lock-in-a-routine-writes-no-other-table`, whose change gave `inconclusive` before.
