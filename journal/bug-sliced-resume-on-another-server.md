# A sliced run was resumed on another server

**Found by** an independent model-run test of the operator's tools. A sliced run began on 15 and was resumed on 18. It was `consistent`, though ten reads of its first slice differ on 18.

**Cause.** The earlier fix compared a lost attempt with the next one, which only whole runs have.

**Fix.** That comparison is gone. Every attempt and slice notes a fingerprint of how its server differs from production, and a second one makes the run `inconclusive`.

**Cost.** The reason no longer says what differed.

**Tests.** `slices/sliced-resume-on-another-server`, and `slices/resume-on-another-server-is-consistent` for whole runs.
