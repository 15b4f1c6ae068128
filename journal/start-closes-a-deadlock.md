# A start's dump closed a deadlock between two clients

**Found by** an independent model-run test of PostgreSQL's clients. A migration got 40P01 beside a start.

**Cause.** The dump held one table and waited for the migration's. The guard ended it only once a client waited for it, and the server's deadlock
check could come first.

**Fix.** The guard ends a reader that holds a table and waits for a session that is itself waiting. That is one request before a cycle, and
most of `deadlock_timeout` before the check. The dump, and each repeated read, first waits for such sessions with no lock held. Locking all tables
with `NOWAIT` ahead of the dump was dropped, as it would double the dump's share of the lock table.

**Left open.** The dump and another client would both have to begin their waits within one look of the guard, just ahead of the check.

**Test.** `pg-clients/start-deadlocks-a-client`.
