# A recording that can be left running

## The problem

A model-run trial as a platform team found that ordinary things cost a capture its row changes, that nothing ended a forgotten recording, and that a capture with a gap
looked healthy in Prometheus. Five cases showed the first. A server had also fallen from 12,000 requests a second to 6,600 as a capture began, with nothing to stop it.
All figures here are single runs on four busy cores, which the server, the clients and the nodes shared.

## The slot

| Cause | Chosen | Rejected, and why |
|---|---|---|
| A new slot waits for two generations of writers, and got 20 s for both | It gets all of `--wait`. A start that still has no slot exits 3. | Going on without row changes, as before: the user learnt of it hours later, from a gap. |
| `max_slot_wal_keep_size` cannot be set | The guard's own limit is enough. Without a guard, a sender whose gateway stands still ends within 30 s. | An option: the setting only acts at checkpoints, and never bounded spill files. |
| A watchdog ends the guard | The reader starts another. The guard shows its count of freed spill bytes in its `application_name`, and the next begins with that. | A count from 0 would forfeit any long capture at once. |
| It ends the guard and the sender at one stroke | A second spare, in an idle session that is renewed every 15 s | A new guard every 20 s, so that none looks old. Its pending count would have to be handed over too, and does not fit in 63 bytes. Beside writers that outlive a guard, nothing would ever count as freed. |
| The slot frees WAL only every 15 s | After each eighth of the limit, the reader makes and drops a slot, which logs the running transactions. It then confirms ten times a second. | `pg_log_standby_snapshot` needs version 16 and a grant. A warning from `check` cannot know tomorrow's burst. |

Five takeovers from one position used to forfeit the slot, which a watchdog on an idle server would have caused. A reader that has caught up now resets that count.

A writer that stays open while the server logs more than the limit still costs the row changes.

## Purges

A bypassing transaction was held in memory whole, so one of over 128 MiB was a gap. It is now read a part at a time, and its steps are encoded as they are written.

**A wrong guess:** that this was all. The replay of three million deletes then ran row by row, and had not finished applying them when the case's two minutes ran out. Steps that only delete by one table's key now take one statement.
The check of what they overwrote also made a pass over all row changes for each 200,000 rows. One pass now finds the rows that production wrote at all, and only those, and the ones that the replay wrote, are compared.
The stop then took 70 s, and the restore and replay 104 s.

Large updates and inserts are applied too, but row by row. Slices and clones still cannot pass such a transaction.

`SlotIT`'s watchdog test then failed in two of eight runs on busy cores, in its fifth and seventh round. We found the cause in the code.
If the sender ended while the second spare was being renewed, the new session copied nothing, and the old one was closed all the same. The old copy now stays whenever the slot has gone, and the test passed 60 times of 60.

## The brake

It must tell recording's cost from an overloaded machine and from the application's own locks. There is no unprobed traffic to compare with, since that would be a gap.

| Measure | Why not |
|---|---|
| Latency against that before the start | A lock wait, a batch job or a noisy neighbour looks the same. |
| A request's time outside its two probes' clocks | It holds the network, a Parse's lock wait and every queue that a direct client would meet too. |
| The rule for 1,000 open writers, after 2 s in place of 15 | [It once refused a healthy load](lean-recording.md#pile-ups). |

None of those was built. Instead, one probe in 32 is sent twice. Nothing of the client's lies between the two clocks, so their difference is a probe's cost, with any wait for a core.

| pgbench, through a recording gateway | Its mean latency, ms | Added to a statement, µs, by half seconds |
|---|---|---|
| `select-only`, 8 clients | 1.4 | 17 to 83 |
| TPC-B, 8 clients | 5.9 | 10 to 30 |
| `select-only`, 1,000 clients | 373 | 21 to 925 |
| TPC-B, 500 clients | 2,396 | 21 to 1,125 |
| TPC-B, 300 clients, beside 16 busy loops | 1,455 | 33 to 120 |
| TPC-B, 50 clients, with a table locked for 4 s | 200 | 15 to 55 |

The default of 10 ms is nine times the worst of these, and three windows in a row must pass it. With a limit of 150 µs, 2,000 transactions were prepared beside 8 readers. Their rate fell from 15,000 a second to 4,200.
Probing stopped 1.3 s after the last was prepared, at 265 µs, and the rate rose to 25,000.

So the default stops only gross harm. It would not have stopped that run within two seconds, and probably not the fall to 6,600, where probes lengthen the holding of a hot row. The rule for 1,000 writers still takes 15 s.
Measuring what a lock's holder adds to its waiters is the next step. The cost of the doubled probes, a thirty-second more of them, was not timed.

The run with a locked table twice never ended, which looked like a fault of the doubled probes. It hangs with no gateway too: `pgbench -M prepared` blocks a whole thread on a Parse that waits for the lock, while another of that thread's clients holds it up.

## A capture's length, and its metrics

Planners have both. A stop's ordering would slow a gateway, and no gateway knows of the gap that its own death leaves. A start tells the planners, and each looks at the recorders once when it starts, so an idle cluster polls nothing.
The metrics are found out only while somebody scrapes them.

## The second spare behind a pooler

A session pooler that passes replication connections on keeps an ordinary session after its client has gone, and `DISCARD ALL` leaves its temporary slot but clears its idle timeout. So the second spare outlived the stop, with no guard: 32 MB of WAL after 20 s.
Dropping the slot before the close would not help after a killed gateway. There is now no second spare behind a pooler. The case puts a small router before PgBouncer 1.18, which passes no replication itself.
