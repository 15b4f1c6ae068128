# A change to a bypassing write that failed was missed

**Found by** the scripts' variants that send writes past the gateways. A part of it is open.

**How it showed.** A job bypassed the gateways, and its only write failed or changed no row. A change would have let that write succeed, and the run was `consistent`.

**Cause.** Only committed rows told of such a job. This is what other statements leave on PostgreSQL 15.

| Statement | Transaction IDs | Bytes of WAL | Sessions counted |
|---|---|---|---|
| an insert that fails on a unique key | 1 | 168 | 1 |
| an insert that fails on a check | 0 | 0 | 1 |
| an update of no row | 0 | 0 | 1 |
| a read | 0 | 0 | 1 |
| a block that catches the first one's error | 2 | 208 | 1 |

**Fix.** A stop takes two more kinds of evidence. After any change, each table that they name is an untested part.

- The WAL shows rows that were rolled back, under an ID that no recorded transaction can own. One that failed, rolled back or has subtransactions owns all IDs from its start until the first snapshot a second after its end. One that was left open owns all later IDs.
- An idle session's last statement is a write from the window, whose first words no recorded statement has.

Neither strikes a monitor, which only reads.

**Options that lost.** These were weighed and not built.

- A doubt for any unrecorded session. `pg_stat_database.sessions` counts a monitor's like a job's, and so would strike every changed run on a monitored server. It misses a pooler's clients.
- Tables' counters. A session reports them up to 10 s late, or before version 15 with its next statement, so work from before the start would count. A read and an update of no row move the same ones.

**Left.** A write that logs nothing, if its session has gone or gone on by the stop. A logged one beside a client's own rollback.

**Cost.** The trail keeps about 10 bytes for each rolled-back writer. A stop reads the trail once more, and the raw streams once more for each kind of evidence that it finds.

**Tests.** `row-changes/direct-write-that-failed` and `row-changes/direct-worker-that-changes-no-row`. `row-changes/direct-write-of-no-row` is expected to fail.
