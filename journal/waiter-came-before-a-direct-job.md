# A waiter came before the job that it waited for

## Problem

On five busy cores, 2 of 12 captures of `events/direct-jobs-under-load` were `inconclusive` on an unchanged server. In one, a job's `DROP TABLE` of a partition timed out in the replay.
In the other, two reads of a materialized view had the rows from before its refresh.

The exported orders showed one cause. Such a job changes no row, so logical decoding gives it no time, and it was dated by the first snapshot in the order that saw it.
A statement that had waited for its lock could end before that snapshot. It was then placed ahead of the job, and in the replay it held the lock that the job needed.
[The salvage's benchmark](salvage.md) had met this with new partitions, and only that form had been mended.

## Options

| Option | |
|---|---|
| Date the job by the last snapshot that does not see it | It would come ahead of those for whose locks it had waited itself. |
| Date it by the first probe behind a statement that sees it | Not built. It stores nothing new, but a failure has no such probe, and that of a REPEATABLE READ statement sees no later commit. |
| Turn on `track_commit_timestamp` | It needs a restart of production. |
| **Take the time in its commit record** | The WAL is followed anyway, and commits with rows already have this very time. It adds 12 bytes to the trail for each commit that changes the catalog. |

Without the WAL the next snapshot is still the only date. There every such job is a doubt in any case.

`events/clients-wait-for-a-direct-job` makes clients wait for two drops and a refresh. Before, both drops timed out and 4 of its 11 requests were undecidable.
The load with 48 rounds of jobs in place of 3 was `inconclusive` in its one capture before the change, and `consistent` in all three after it.

## Wrong guess

It first showed in a run of 30 slices, and was taken for a fault of a cut. Whole replays of new captures found it sooner.
