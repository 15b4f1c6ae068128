# The control erased a run's timings

Found by an independent model-run test of the operator's tools.

**How it showed.** Once the control had excused or convicted a request, the report had no speed, and `compare` found no statement in both runs.

**Cause.** The revised findings were saved as if the run started over, which also saves empty timings.

**Fix.** `RunLog.revise` replaces the findings alone.

**Test.** `reports/control-erases-a-runs-timings`.
