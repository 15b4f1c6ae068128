# A caught deadlock ends a replay

Found by an independent model-run test of recording and replay.

**How it shows.** A function loses a deadlock and catches the error. The replay on an unchanged server ends early, as inconclusive, on a lock wait.

**Cause.** No lock was freed while the statement ran, so `Stamper.end` runs it where it began, in no doubt, while the other transaction still holds the row.

**Fix.** A statement is in doubt, like one that caught a lock timeout, if its code has a handler for deadlocks, it ran for as long as `deadlock_timeout`, and it ended while another transaction held a lock that it may need.
`LockTimeouts` follows that setting as it does `lock_timeout`. The time alone would put every slow routine with `WHEN OTHERS` in doubt.

**Cost.** Such a statement is undecidable even if it was only slow.

**With a session that passes no gateway** it was worse: the replay met no lock, the function succeeded, and an unchanged server gave `regressions`. The other side of such a deadlock has locked a row, and so has a transaction ID.
The third condition is therefore also met if `UnseenLockers` finds that an unrecorded transaction may have been open. A handler behind dynamic SQL needed no rule, since that statement is in doubt already.
`caught-deadlock-with-a-direct-session` has both.

**Test.** `src/test/cases/replay/caught-deadlock-ends-a-replay.sh`.
