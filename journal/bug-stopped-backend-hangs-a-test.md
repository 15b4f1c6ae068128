# A stopped backend hung a test

**Found by** CI, and explained by an independent model-run review of the tests.

**How it showed.** `capture/start-deadlocks-a-third-client` was still at "saving the base" after 120 s, once.

**Cause.** The test, and not the product. It sent `SIGSTOP` to the lock guard's backend, and committed before it let that go on. The guard reads `pg_locks`, and holds the
lock manager's inner locks meanwhile. In the review's trial, 5 of 2,377 such stops blocked the commit.

**Fix.** `halt` in `_wait.py` stops a backend, and asks the kernel whether it stands in `epoll_wait`. If not, it lets it go on and tries again. The tests mean a guard that rests, so
that is also the state that they describe. Their timing, SQL and assertions are the same.

| Option | |
|---|---|
| Read `wait_event` after the stop, as `read-is-a-deadlocks-victim` did | A read of `pg_stat_activity` spins while a backend stands amid an update of its own entry. |
| **Read `/proc/PID/syscall`** | It needs nothing of the server. |

`start-deadlocks-a-client-in-two-steps`, `slow-snapshot-loses-long-transactions`, `read-is-a-deadlocks-victim`, `RowChangesIT` and `SetbacksIT` stopped backends too, and now use it.
The other suspects stop a gateway, a command or the postmaster, which hold no such lock.
