# `--slices` blamed a `wal_level` that was right

**Found by** an independent model-run test of the operator's tools. Production had `wal_level = logical` and lacked another requirement of row changes.

**Cause.** A capture does not keep why it never began to record them, and the refusal named the commonest reason.

**Fix.** It names `--no-row-changes` and the page with the requirements. Keeping the reason would change the capture's format, and was left.

**Test.** `slices/slices-blame-a-wal-level-that-is-right`.
