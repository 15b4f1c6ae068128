# A clone of a cold snapshot is refused

Found by an independent model-run test of physical clones.

**How it shows.** `adopt` blamed someone for production's own writes.

**Cause.** From version 15, a cleanly stopped server's statistics outlast a recovery.

**Fix.** Counts that began before the recovery point prove nothing. Such a clone is treated as one that has crashed: its rows are searched for edits, and it is doubted if it has commits of its own.

**Tests.** `clones/clone-of-a-cold-snapshot-is-refused`.
