# A start's dump closed a deadlock between two clients

**Found by** an independent model-run test of PostgreSQL's clients. A migration got 40P01 beside a start.

**Cause.** The dump held one table and waited for the migration's. The guard ended it only once a client waited for it, and the server's deadlock
check could come first.

**Fix.** The guard ends a reader that holds a table and waits for a session that is itself waiting. That is one request before a cycle, and
most of `deadlock_timeout` before the check. The dump, and each repeated read, first waits for such sessions with no lock held. Locking all tables
with `NOWAIT` ahead of the dump was dropped, as it would double the dump's share of the lock table.

A review of that fix found a wide window left: the dump waits for a third client, and meets the waiting one just ahead of its check. So the guard now ends a reader that
holds a table and waits for, or is locking, any other, as soon as anyone who keeps readers out of a table waits.

Two narrower ways were left, and have [their own entry](start-deadlocks-a-third-client.md).

**Cost.** Beside a migration that waits, the dump starts over sooner.

**Tests.** `capture/start-deadlocks-a-client` and `start-deadlocks-a-client-in-two-steps`.
