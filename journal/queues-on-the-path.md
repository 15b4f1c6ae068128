# A queue on the critical path

`depot` replayed in 0.81 windows at half rate and 2.3 flat out, against targets of 0.7 and 1.3. A take with `SKIP LOCKED` read its whole table, so
[a trace](start-of-a-paced-run.md#the-trace) of the path showed takes and commits in strict turns.

## What a take need not wait for

| Rule | Why it holds | Code |
|---|---|---|
| A commit that deletes the rows which its own take had claimed | The claim precedes the take in the graph. From then on the row is locked or gone, and is skipped either way. | `ordering/QueueStamps` |
| Rows beyond its last, if it sorts by an integer key and fills its `LIMIT` | The server locks in sorted order, and stops there. | `objects/FirstRows` |

Neither holds for a take that is in doubt, may fail on a row, calls a routine, or may have rechecked a row, whose key may have changed since it was sorted.
Writers of a queue amend its line of locks at their keys, and such a take reads only that line. Steps are not settled in their order, so the queues come from the capture's common statements, ahead of the pass.

## Figures

The path is a share of all steps, in one flat-out capture each.

| Build | 4 cores | 32 cores | Windows on 32 cores |
|---|---|---|---|
| Before | 8.2% | 10.5% | 2.6, for 5 s |
| Both rules in the stamps | 7.5% | | |
| And for races, with aligned ranges | | 7.1% | 1.9, for 8 s |

At 5,900 requests a second the path is 8.4%, where it was 19%. Those 10 s replayed in 0.67 windows, on new nodes.

**Two wrong guesses** made the second row so poor. The planner rounds a range out by up to its own width, so "all keys up to 510" was the whole table. It is now cut into aligned pieces.
And inserts behind a take still counted as races with it, which is the likely reason that over two fifths of its steps kept their wide stamps. The two fixes were not measured apart.

## The floor, and what stands between

The true chains are 2.3% of steps. Takes still follow each other, since each must find its predecessors' locks, and they alone are 3.8%. Locking every take's rows ahead would free them, for one more round trip each. That was not built.

But flat out the count of steps is not the limit. **Takes are 82% of the path's time, because each gets slower as the replay goes on:** from 1.1 ms to 7.7 ms over 90,000 steps, while production's stayed at 1.0.
At 1.1 ms the run would take 0.8 windows. So the half-rate figure will be worse for a longer capture too. The cause is not proved. No old snapshot was open when sampled. One suspect is that a take runs under
a savepoint, so the parent's delete gives the row a multixact, and index scans do not mark such entries dead. The other is a plan from the restore's statistics. [Later trials](postgres-targets.md#why-depots-takes-get-slower) point to the first.

Takes that write in the same statement are not narrowed.

## Tests

`ObjectsIT` checks which commits a take passes, and replays workers who delete, change and give back jobs in a hostile order. Four seeds of that passed.
Generated seeds 100,000 to 100,023 passed on the second row's build, and 100,024 to 100,055 on the third's. They seldom delete a row that they took. The two mutants `postgres/queue-*` have not been run.

## Queues that share a table

A take with a condition such as `queue = $1` now waits only for what may have held or changed rows with that value. Writers amend the line `TABLE#queues` at their rows' values, or all of it if those are unknown.
Enums do not count as such values yet.

`queue`, flat out with 64 sessions on 4 busy cores, went from a path of 13.2% to 7.5%, and from 1.65 windows to 1.18. That is one run each, and the second also had [cheaper compilers](lateness.md).
`orders` has one queue, and gains nothing. To let its takes pass other workers' commits would be [unsound at a cut](bug-take-overtakes-a-commit.md).
