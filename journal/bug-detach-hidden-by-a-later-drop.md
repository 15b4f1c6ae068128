# A bypassing detach was missed if its partition was dropped with an attached one

**Found by** a model's reading of an earlier fix. A read between the detach and the drop still saw the partition's rows in a replay.

**Cause.** The WAL shows that a commit deleted a row of `pg_inherits`, and which relations it invalidated. The last such commit counted, and that was the drop.

**Fix.** The first would not do, since a detach also invalidates the default partition. But only the detached table's own columns are rewritten, which the commit's cache invalidations show.
If the last such commit is the drop, the detach is the last earlier one that rewrote them.

**Cost.** One more mark in the trail. **Test.** `events/detached-partition-is-dropped-with-another`.
