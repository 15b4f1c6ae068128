# A caught deadlock ends a replay

Found by an independent model-run test of recording and replay.

**How it shows.** A function loses a deadlock and catches the error. The replay on an unchanged server ends early, as inconclusive, on a lock wait.

**Cause.** No lock was freed while the statement ran, so `Stamper.end` runs it where it began, in no doubt, while the other transaction still holds the row.

**Test.** `src/test/cases/lost-work/caught-deadlock-ends-a-replay.sh`.
