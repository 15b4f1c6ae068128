# `--slices` blamed `wal_level` after a lost slot

Suspected in a model-run review of the operator's tools, and then reproduced.

**Cause.** Every capture without row changes got the same refusal.

**Fix.** If the capture began to record them, the refusal gives the reason in their seal.

**Test.** `slices/slices-blame-the-wal-level`.
