# A bypassing job's partition lacked its own parts

**Found by** an independent model-run test of everyday events. A partition's own trigger was lost, and a client's load before the attachment failed with 42P01. Each was a false regression.

**Cause.** The whole partition was dated by its row in `pg_inherits`, and made from its parent with its constraints and indexes alone. An attached table that had those already would also have failed.

**Fix.** The table and each constraint, index and trigger is dated by a catalog row of its own that nothing updates, and is made there unless it exists.

A detach that a drop or a new attachment has since hidden comes from the WAL, where it deletes a row of `pg_inherits`.

**Left as doubts.** A partition that comes and goes, since nothing has its bounds. One with its own defaults, rules or policies. `COPY FREEZE` and a concurrent detach, whose effect depends on each reader's age.

**Left.** A detach is missed if the later drop's transaction also drops a partition that is still attached.

**A failed first try** made all of these a doubt. The manual's way to add a partition is plain use, so that was no fix.

**Cost.** None.

**Tests.** `events/direct-partitions-have-their-own-parts`, `events/partition-detached-and-then-dropped` and `events/direct-partition-that-is-not-repeated`. `events/direct-reload-with-freeze-is-a-regression` demands no mismatch at all, and stays open.
