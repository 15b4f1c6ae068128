# A resumed run mixed two servers

**Found by** an independent model-run test of resuming. A run began on version 15 and was resumed on 18. It was `consistent`, though ten early reads differ there.

**Cause.** Nothing compared the servers of two attempts.

**Fix.** Their deviations from production are compared, and a difference is a remark. So is a lost database that is gone.

**Cost.** None.

**Tests.** `slices/resume-on-another-server-is-consistent`.
