# A bypassing job's partition lacked its own parts

**Found by** an independent model-run test of everyday events. A partition's own trigger was lost, and a client's load before the attachment failed with 42P01. Each was a false regression.

**Cause.** The whole partition was dated by its row in `pg_inherits`, and made from its parent with its constraints and indexes alone. An attached table that had those already would also have failed.

**Fix.** The table and each constraint, index and trigger is dated by a catalog row of its own that nothing updates, and is made there unless it exists.

**A failed first try** made all of these a doubt. The manual's way to add a partition is plain use, so that was no fix.

**Cost.** None.

**Tests.** `events/direct-partitions-have-their-own-parts`.
