# The replay's cache hid a shard's one wrong row

**Found by** an independent model-run test of verdicts. [The first fix](cache-hides-faults.md) sent only a sample of reads to the shards, and left this as a known issue.

**How it showed.** Faulty memory spoiled one row on a test shard. The request that read it got the right row from the sequencer's cache, and the run was `consistent`.

**Cause.** The cache gets each commit from the log, and as few as one read in 1,024 reached a shard.

| Option | Result |
|---|---|
| Delete the cache | Rejected. Shards have only committed entries, so under `--async-commit` every read would wait for a sync. It also puts a round trip into each read of the critical path. |
| Check in the background, and end the attempt on a difference | Rejected. A fault that strikes once would pass in the next attempt. |
| **Check in the background, and hold back only the request's result** | Chosen. |

**Fix.** `ShardChecks` repeats each cached read on its shard, at the same snapshot. The scheduler lets later steps go on, and gives the lane the result once the check is back.
A difference is that request's mismatch, with SQLSTATE XX001. Pending checks have a limit, beyond which reads wait for the shards. The sample is gone.

**Cost.** One message to a shard for each read, off the critical path. On 32 cores, that is [less than runs differ](costs-of-checked-reads.md#replay-on-the-store).

**Tests.** `judging/cache-hides-one-wrong-read` and `ShardChecksTest`, which replaces the test of the sample's rate.
