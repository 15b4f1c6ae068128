# A paused gateway delayed production's shutdown

**Found by** an independent model-run test of PostgreSQL's clients. A fast shutdown took 30 s.

**Cause.** A shutdown waits until a slot's reader has confirmed all the log, or for its `wal_sender_timeout`. The slot's guard cannot help, since a
shutdown ends it first.

**Fix.** That timeout is 6 s. The gateway replies each second, even while it takes no data.

**Cost.** A gateway that stands still for 6 s loses the capture's row changes, where it had 30 s.

**Left open.** An independent model-run test found that a jump of the server's clock by over 5 s now drops the slot too: `row-changes/clock-jump-drops-the-slot`. The server
measures that timeout on its wall clock, and nothing else ends a sender during a shutdown. `tcp_user_timeout` does not, as a paused gateway's kernel still acknowledges. A temporary slot cannot be
taken up again, and a lasting one could outlive Reprise. Production's shutdown comes first.

A later attempt looked for a way to have both.

| Way | Outcome |
|---|---|
| Keep a temporary copy of the slot in an ordinary session, and resume from a copy of that | Tried by hand on PostgreSQL 15: the new stream had the commits from both sides of the break. Not built. Each capture would take a second slot, and a third while it resumes, which production's backups and standbys need. The copy must also be made afresh every few seconds, and holds the log back after its gateway has gone. |
| No timeout, and a guard that counts its own looks | The guard ends with the shutdown's first step, and a gateway that was paused just before then holds the shutdown for ever. |
| A guard on a replication connection, which outlives that step | It ends at the next, milliseconds later. That is a race. |
| Poll the slot from an ordinary session | Each call decodes again from the oldest open transaction, and writes its result to production's disk. |

**Test.** `row-changes/paused-gateway-delays-a-shutdown`. `SlotIT` keeps 30 s, since it shows that the guard acts before any timeout.
