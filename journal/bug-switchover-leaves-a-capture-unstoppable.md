# A switchover left a capture unstoppable

**Found by** an independent model-run test of capturing. Production's old server ran as a standby, and every stop exited 4.

**Cause.** The stop read in a read-write transaction before it looked at the server's identity.

**Fix.** On a standby it reads only the catalog, in a read-only transaction. The restart is then the capture's gap.

**Cost.** None.

**Tests.** `capture/switchover-leaves-a-capture-unstoppable`, `capture/switchover-in-a-capture-with-no-copy`.
