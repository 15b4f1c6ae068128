# A driver's query was accepted though it failed

**Found by** an independent model-run test of everyday events. With `EXECUTE` on `version()` revoked, a driver's `SELECT version()` failed with 42501, and the run was `consistent`.

**Cause.** Every run accepts such queries, and their doubt excuses an error too. A new error was held only against changes that Reprise sees, and it did not see rights on built-ins.

**Fix.** A driver's query that gains or loses an error is an untested part. So is any accepted statement's new denial in a run that may have been changed.

**Not chosen.** A mismatch. The same statement may be in doubt for another reason, such as a role that chance has set.

**Cost.** None.

**Tests.** `judging/drivers-failing-query-is-accepted`.
