# An edit between a killed adopt and the next became the base

**Found by** an independent model-run test of faults on the test server.

**How it showed.** `adopt` was interrupted while it digested the clone, and someone updated a row. The next `adopt` gave no warning, and the replay had `regressions`.

**Cause.** It took up the topped-up clone after checking only its definitions, and digested the edited rows.

**Fix.** If no digests were saved and anything has committed since, the clone is unverified: differences are `inconclusive` until one replay on it has had none.

**Test.** `clones/edit-after-a-killed-adopt`.
