# A cut lost a prepared transaction's `SET`

**Found by** an independent model-run test of the core under faults.

**How it showed.** A transaction set its search path, and ended with `ROLLBACK PREPARED`. Later slices wrote to another schema, and gave `regressions`.

**Cause.** `PREPARE TRANSACTION` keeps settings as a commit does. The session's history went by the second phase.

**Fix.** `keepsSettings` decides for that history, the search path and unknown defaults.

**Test.** `events/cut-loses-a-set-before-rollback-prepared`.
