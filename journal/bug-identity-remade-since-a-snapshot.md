# A command under an old snapshot missed an identity's stand-in

Found by generated seed 90009, with 19 mismatches on an unchanged server. Under REPEATABLE READ, `ALTER TABLE g ALTER id SET GENERATED ALWAYS` failed in the replay with "is not an identity column".
`CREATE TABLE … (LIKE g INCLUDING ALL)` fails likewise.

**Cause.** A replay turns an identity into a default, and back and forth again around each `ALTER`, which makes a new sequence. The routines that do so query the catalog.
A transaction with one snapshot sees the catalog's rows as they were then, though its commands see the newest. After another session's `ALTER`, the routines found a sequence that was gone.

**Fix.** Such a command is in doubt, with its transaction and what follows, if its snapshot misses another `ALTER` of the same table and that table has an identity (`RemadeIdentities`).

**Not chosen.** Making it exact. SQL has no fresh snapshot inside such a transaction, and the functions that read the caches show neither a column's default nor what depends on a sequence.

**Cost.** Two overlapping migrations of one table with an identity make a run inconclusive, if the later one runs under REPEATABLE READ or SERIALIZABLE.

**Tests.** The scripts `identity-altered-since-a-snapshot` and `identity-copied-since-a-snapshot` gave `regressions` before. `identity-altered-before-a-snapshot` bounds the doubt.
