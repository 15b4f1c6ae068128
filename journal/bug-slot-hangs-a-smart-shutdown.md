# The slot hung a smart shutdown

**Found by** an independent model-run test of capturing. Production had no client, turned all away, and waited for the slot's two sessions for as long as the capture ran.

**Cause.** A smart shutdown tells open sessions nothing.

**Fix.** While the server has no other client, the reader tries a connection each second. If that is rejected with 57P03, it gives the slot up and dismisses the guard. Its own session ends if it is idle for 30 s.

**Cost.** Those connections, on a server with no clients. The guard cannot connect, so with every gateway paused or dead a smart shutdown still waits for up to 51 s.

**Tests.** `row-changes/slot-hangs-a-smart-shutdown`.
