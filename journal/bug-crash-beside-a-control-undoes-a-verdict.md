# A crash after a run's end undid its verdict

**Found by** an independent model-run test of resuming.

**How it showed.** A run ended with `regressions`. Its command was killed during the control's check, and the test server crashed. `--resume` gave `inconclusive`, and named no cause.

**Cause.** The check read the final state anew, and took the crash for one during the run.

**Fix.** If that state no longer bears the saved verdict out, the check is given up. The verdict stands, and says why.

**Test.** `judging/crash-beside-a-control-undoes-a-verdict`.
