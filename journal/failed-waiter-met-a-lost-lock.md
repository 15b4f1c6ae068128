# A statement that failed met a lost session's advisory lock

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** The holder of an advisory lock lost its link. A function that had waited for the lock got it, and then failed on a duplicate key. The replay waited for the lock, and had no verdict.

**Cause.** A lost session left ahead of waiters that succeeded only. A failure that a replay repeats is placed on another path, which did not ask at all.

**Fix.** It leaves ahead of every waiter that the replay runs. Those that timed out, were cancelled or deadlocked are not run.

**Cost.** None.

**Test.** `ordering/failed-waiter-meets-a-lost-sessions-lock`.
