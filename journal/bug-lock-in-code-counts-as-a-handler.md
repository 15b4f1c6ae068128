# A routine that locks a table was taken to catch lock timeouts

Found by generated seeds 80010 and 80038, whose planted change gave `inconclusive`. A procedure with `LOCK` or `TRUNCATE` ran for longer than its session's `lock_timeout`, was put in doubt, and tainted every table.

**Cause.** Code that locks or defines is *opaque*, so that it is ordered against everything. `LockTimeouts` took all opaque code to have handlers.

**Fix.** Opaque code counts only if a part of it was not read: it has a doubt, or a `CASCADE`.

**Test.** The script `lock-in-a-routine-catches-no-timeout`, whose change gave `inconclusive` before.
