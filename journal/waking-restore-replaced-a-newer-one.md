# A restore that woke left no test database

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A `restore` on PostgreSQL stood still, and a second one finished. The first woke and exited 0. `--no-restore` was then refused, and `clean` dropped both databases.

**Cause.** A finished restore marked the newest database as replaced, even one that was later than its own.

**Fix.** A restore that finds a later one marks itself as replaced, and exits 3.

That missed a restore that stood still before it chose its name, as an independent model-run test of the fix showed: `--no-restore` then tested no change. So a restore also checks its reservation, at its start and just before it marks its database.

**Cost.** Two small writes to the recorders.

**Tests.** `restore/waking-restore-replaces-a-newer-one` and `early-waking-restore-replaces-a-newer-one`. The second no longer fails its set-up if the pause comes late, since the same verdict is right then.
