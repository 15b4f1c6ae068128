# A paused gateway delayed production's shutdown

**Found by** an independent model-run test of PostgreSQL's clients. A fast shutdown took 30 s.

**Cause.** A shutdown waits until a slot's reader has confirmed all the log, or for its `wal_sender_timeout`. The slot's guard cannot help, since a
shutdown ends it first.

**Fix.** That timeout is 6 s. The gateway replies each second, even while it takes no data.

**Cost.** A gateway that stands still for 6 s loses the capture's row changes, where it had 30 s.

**Left open.** An independent model-run test found that a jump of the server's clock by over 5 s now drops the slot too: `pg-record/clock-jump-drops-the-slot`. The server
measures that timeout on its wall clock, and nothing else ends a sender during a shutdown. `tcp_user_timeout` does not, as a paused gateway's kernel still acknowledges. A temporary slot cannot be
taken up again, and a lasting one could outlive Reprise. Production's shutdown comes first.

**Test.** `pg-clients/paused-gateway-delays-a-shutdown`. `SlotIT` keeps 30 s, since it shows that the guard acts before any timeout.
