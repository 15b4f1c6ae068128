# Batch commits stalled a plan

**Found by** an independent model-run test of the planner.

**How it showed.** 800 commits of 4,000 rows each did not plan in 200 s if their one shared row was listed last. With it first, they took 7 s.

**Cause.** To name what orders two requests on the critical path, `PathDescription` tried every pair of their touches.

**Fix.** `Conflicts` sorts each request's touches by table, mode and extent, and merges the lists. A hash set of rows would have passed the case, and left many ranges as slow as before.

**Test.** `ConflictsTest`, whose batches have two trillion pairs. The first case compared two times, and so is not kept.
