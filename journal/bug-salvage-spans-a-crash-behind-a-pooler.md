# A salvage ran through a crash behind a pooler

**Found by** reading, as what [an earlier fix](bug-salvage-spans-a-crash-that-no-wal-shows.md) left.

**How it showed.** A session in transaction mode outlived a crash, and then sent `BEGIN` and `COMMIT`. Another had read an emptied unlogged table by then, which gave `regressions`.

**Cause.** Any answer vouched for the server's uptime.

**Wrong guess.** The first test had that session go on with its queries, and passed. Their probe finds another server process, which ends the session's records.

**Fix.** So only answers with a probe vouch.

**Left.** The test's control, in which the WAL stays, gave `regressions` once while its two crashes came in quick succession, and passed with 2 s between them. The likely cause is that the WAL dates a restart only to the second, so the salvage takes both for one.

**Test.** `capture/salvage-spans-a-crash-behind-a-pooler`.
