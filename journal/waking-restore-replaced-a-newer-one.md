# A restore that woke left no test database

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A `restore` on PostgreSQL stood still, and a second one finished. The first woke and exited 0. `--no-restore` was then refused, and `clean` dropped both databases.

**Cause.** A finished restore marked the newest database as replaced, even one that was later than its own.

**Fix.** A restore that finds a later one marks itself as replaced, and exits 3.

**Cost.** None.

**Test.** `operations/waking-restore-replaces-a-newer-one`.
