# The slot hung a smart shutdown

**Found by** an independent model-run test of capturing. Production had no client, turned all away, and waited for the slot's two sessions for as long as the capture ran.

**Cause.** A smart shutdown tells open sessions nothing.

**Fix.** While the server has no other client, the reader tries a connection each second. If that is rejected with 57P03, it gives the slot up and dismisses the guard. Its own session ends if it is idle for 30 s.

**Cost.** Those connections, on a server with no clients.

**With every gateway dead or paused** it still waited 51 s, since the guard cannot connect. The guard now reads the status line of `postmaster.pid` in each round, and ends Reprise's idle sessions, the sender and itself.
That takes the right with which the WAL is read. No view or setting shows a smart shutdown.

**Without that right** the guard runs on a replication connection. A smart shutdown waits for no WAL sender, and ends one that does not stream just ahead of its last checkpoint. A paused reader's own session now ends after 10 s, not 30.
That takes one more of `max_wal_senders`, so it is done only where six are free, and from 14.2 on, since earlier senders refuse such SQL. Elsewhere the wait stays: a shorter life for the spare would cost a restarted gateway its row changes.

**Tests.** `row-changes/slot-hangs-a-smart-shutdown`, `dead-gateway-hangs-a-smart-shutdown`, `paused-gateway-hangs-a-smart-shutdown`, `closed-wal-hangs-a-smart-shutdown`, `closed-wal-and-a-pause-hang-a-smart-shutdown` and `closed-wal-reader-reads-on`.
