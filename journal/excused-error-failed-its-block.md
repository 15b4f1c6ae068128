# An excused error failed its block

Found by independent model-run tests of clients and of recording.

**How it showed.** A `FETCH`, a `set_config` or a `setval` in doubt failed in a replay, which was excused. Its transaction's later statements then got 25P02, and were mismatches.

**Cause.** Only statements with no effect ran under a savepoint, and only those that locked rows put their transaction in doubt.

**Fix.** A statement in doubt that locks nothing runs under a savepoint in a block, which is rolled back if it fails. Putting the whole transaction in doubt lost: every transaction with a cursor would have no verdict.

**Cost.** A replay sends five more short commands for each such statement.

**Tests.** `judging/excused-error-fails-its-commit` and `failed-doubt-spoils-its-transaction`.
