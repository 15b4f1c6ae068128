# An accepted statement passed though a change reached it

**Found by** an independent model-run test of verdicts.

**How it showed.** A changed function behind a `FETCH`, an open `LIMIT`, a policy, dynamic SQL or a mendable write's `RETURNING` was `consistent` with the first run's list.
So was a statement that had been accepted for its clock and failed on 18.

**Cause.** The check for changed code ran only for a list of doubts, followed only routines and views, and knew no upgrade.

**Fix.** `ExcusedAnswer` sees every answer that was excused, for whatever reason. `ResultReach` also follows policies, casts, cursors and dynamic SQL.
A new or lost error beside a change, and another result that an upgrade or a setting reaches, need a line of their own in the list.

**Tests.** The six cases `judging/accepted-*-hides-*`.
