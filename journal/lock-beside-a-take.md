# A lock beside a take had no edge to it

**Found by** [generated seed 100,133](release-sweeps.md#seed-100133), in the hostile order.

**How it showed.** A plain `UPDATE` locked a row while a take with `SKIP LOCKED` ran. The first replay matched, which settled the take's race. The next ran the take ahead of that lock, and gave a mismatch.

**Cause.** Settling rests on the plan fixing a race's order. But only the locks of statements that had ended when a take began were ordered against it.

| Option | |
|---|---|
| Put such a take in doubt for good, or never settle it | Not built. It hides real regressions in any queue that has a plain writer. |
| Edges for the lockers that overlap a take | Not built. It mends this seed only. If the holder of a skipped row fails or disconnects, a replay frees the row too early. A later locker can then overtake the take, and make one replay match by luck. |
| **Once a table has had a take, each statement that locks its rows amends those keys of its line of locks** | Chosen. It is one rule, and orders both ways. |

Inserts are left out, as are writes to rows that their own transaction has claimed. So `depot`'s workers get no new edge.
An empty step used to carry a holder's edge. It is now needed only for locks from before a table's first take.

**Cost.** A locker waits for the earlier takes that scanned its keys, where only its commit did. The seed's saved input was ordered before and after the commit. Its update now has the edge.
It has 2,301 steps where it had 2,311, and the same longest path of 982 steps, 77 steps in doubt and 19 that have to do with races.

**Test.** `ObjectsIT#aTakeKeepsItsOrderWithLocksThatAreTakenWhileItRunsOrLater`. Without the fix it finds neither edge. A capture that was stopped earlier keeps its stamps.

Seeds 100,133 to 100,152 and 1,300 to 1,311 then passed, once each. Eight more inputs were ordered by both builds, with [the other fix](waiter-behind-a-failing-waiter.md) of that commit.
Their counts of doubts and races were the same, and their longest paths differed by under 0.6%.
