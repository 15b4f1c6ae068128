# The order passed a lost session's waiter

**Found by** an independent model-run test of clients' records. The server ended an idle session that held an advisory lock, and its gateway heard of that 30,000 statements later.
The replay waited for the lock, and was inconclusive.

**Cause.** No horizon covers an idle session. The order stayed up to 60 blocks or 20,000 statements behind, in case such news came.

**Fix.** Once a stream has taken an advisory lock, `LateEnds` reads all of it and finds each session that was lost or killed. That end, with a statement that got no answer, is
ordered right behind the session's last answer. The slack is deleted.

An earlier try had the gateways name each lost session's last record. That record is often a statement sent into the broken link, and so just as late.

A gateway may not have heard by the stop. So it then sends each idle recorded session a Sync, and one that gets no answer in two seconds counts as lost. To let every idle holder leave early
would make `pg_try_advisory_lock` differ beside a leader's lock, which is ordinary use.

**Cost.** A stop reads the raw streams once more if the capture has advisory locks, and keeps two records for each lost session. It no longer holds 20,000 statements back. It restarts each recorded session's `idle_session_timeout` once.

**Tests.** `ordering/session-end-is-heard-very-late` and `session-end-is-never-heard`.

**A bug that this fix brought.** An independent model-run test of it ended an idle leader 30,000 statements after a worker had taken a lock with another key. The replay freed the leader's lock at the worker's call,
and the run was `inconclusive`. A session now leaves early only for a call that may want one of its keys. `LockCalls` tells keys apart only by plain arguments of one form, so with a key from a table or a routine this can still happen.
`ordering/killed-leader-leaves-too-early` shows the fix, and the marked `killed-leader-beside-keys-from-a-table` what is left.
