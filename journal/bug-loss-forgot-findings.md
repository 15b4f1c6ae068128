# A loss forgot what only its database showed

**Found by** an independent model-run test of resuming. A wrong row that a bypassing job had deleted, and a function that someone replaced during the run, gave `consistent` after a restart.

**Cause.** Both are noted in the test database. The lost one was asked only for digests, and for doubts if there was a mismatch.

**Fix.** `LostFindings` reads it after every loss, before the next restore, and saves remarks. A database that cannot be read is one too.

**Cost.** A run whose lost database is gone is at best `inconclusive`.

**Tests.** `slices/loss-forgets-an-overwritten-wrong-row`, `slices/loss-forgets-a-hand-made-fix`.
