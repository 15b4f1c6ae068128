# Clients' logins, and a start beside a migration

## Logins

A run could be `consistent` while its clients could not log in to the new server.

| Way | Result |
|---|---|
| Replay the logins | With SCRAM a gateway never sees a password, and a capture must not hold one. |
| Compare the servers' verifiers, or their rules for the clients' addresses | A test server rightly has other passwords and shuts production's clients out. Nearly every run would be `inconclusive`. |
| **Name them as not tested, with each verdict** | Chosen. What can be seen is still tested: lost rights to connect, limits, expiry, other methods, and changes after the restore. |

The two marked cases stay marked, since they ask for `inconclusive`.

## Deadlocks

The guard can be staged after all, by halting it. A dump that closed a cycle during its rest had a migration fail with 40P01, in one run of one on 48cd55a3.
The server fails whichever session's check finds the cycle. So d87797f8 had readers log in with `deadlock_timeout` at 1 ms, fail themselves, and try again. That case then passed.

**It was taken out again.** A session checks only once in each wait. A reader that began to wait first had spent its check by the time a client closed the cycle, and with the guard late, nothing failed the reader any more.
`ordering/read-is-a-deadlocks-victim` showed that. The wrong guess was that the guard always covers that order. Either setting protects one order, and the usual one needs no superuser.

What could cover both is a reader that never waits while it holds a lock, which `pg_dump` does not offer. `capture/dump-closes-a-cycle-while-the-guard-rests` is now the marked test of this bug.

## NOWAIT

Not built. A gateway could hold `LOCK … NOWAIT` until the guard has ended the readers of that table, in `Preview.announce`. Another reader can still take the table between that look and the request,
and the commoner form, a short `lock_timeout`, has no text to know it by. The cure is to read less: a stop can take its digests from row changes, and `--no-copy` spares a start.
