# The slot hung a smart shutdown

**Found by** an independent model-run test of capturing. Production had no client, turned all away, and waited for the slot's two sessions for as long as the capture ran.

**Cause.** A smart shutdown tells open sessions nothing.

**Fix.** While the server has no other client, the reader tries a connection each second. If that is rejected with 57P03, it gives the slot up and dismisses the guard. Its own session ends if it is idle for 30 s.

**Cost.** Those connections, on a server with no clients.

**With every gateway dead or paused** it still waited 51 s, since the guard cannot connect. The guard now reads the status line of `postmaster.pid` in each round, and ends Reprise's idle sessions, the sender and itself.
That takes the right with which the WAL is read. No view or setting shows a smart shutdown, so without that right the wait stays.

**Tests.** `row-changes/slot-hangs-a-smart-shutdown`, `dead-gateway-hangs-a-smart-shutdown`, `paused-gateway-hangs-a-smart-shutdown`, and the marked `closed-wal-hangs-a-smart-shutdown`.
