# A paused gateway delayed production's shutdown

**Found by** an independent model-run test of PostgreSQL's clients. A fast shutdown took 30 s.

**Cause.** A shutdown waits until a slot's reader has confirmed all the log, or for its `wal_sender_timeout`. The slot's guard cannot help, since a
shutdown ends it first.

**Fix.** That timeout is 6 s. The gateway replies each second, even while it takes no data.

**Cost.** A gateway that stands still for 6 s loses the capture's row changes, where it had 30 s.

**Test.** `pg-clients/paused-gateway-delays-a-shutdown`. `SlotIT` keeps 30 s, since it shows that the guard acts before any timeout.
