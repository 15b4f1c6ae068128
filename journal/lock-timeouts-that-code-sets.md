# A caught lock timeout that code had set

Found by reading the manual's limits: the page on slices admitted it, and it held for whole runs too.

**How it showed.** Code caught a timeout with `WHEN OTHERS`, on a lock that a replay lacks. An unchanged server gave a mismatch.

**Cause.** The stop knew only the timeouts that a client's own statement or a default set. It also looked only at a statement's own time, and a deferred trigger waits in the commit.

**Fix.** A statement that changes its session in code may set the shortest timeout that any routine does. For a statement with a deferred trigger, its commit's time counts too.

**Tests.** The script `direct-locks-caught-timeout-set-in-code`.
