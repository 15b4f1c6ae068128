# Uncertainty has a time and a place

**Problem.** A model-made review found that what a capture did not know was kept as sentences and flags with no position. One `Closing.doubt` turned every
regression into `inconclusive`, one `CutIndex.Head.obstacle` forbade every cut, and no taint ever ended. A two-hour window nearly always has all three.

**Decision.** One record, `Uncertainty`: a cause, ranges of requests, and tables. The cause gives the effect: gap, doubt, taint or obstacle. Rows and columns are followed in
the ordering pass, which has the schema, and only the result is stored. So the verdict needs a mismatch's ID and nothing else: no plan, no trace and no second reading of the capture.

A gap shares the causes and keeps its own record. Its requests were never ordered and have no IDs, and its `from` and `to` are documented as times.

## Where a doubt begins

The WAL is judged after the ordering pass, because that needs the pass's ledger of recorded transactions. The options, none of which was timed:

| Option | Result |
|---|---|
| Order twice, with the suspects as events | Doubles the stop for most captures on a managed service. Not built. |
| The place of the first snapshot that sees the suspect | Wrong. An update that waited for the suspect's lock sits where it began, before that place, and returns the suspect's value. `doubt-spares-earlier-requests` has such a waiter. |
| The same, less a margin by the clock | Right, but the margin is 100 ms for a probe's own lag. At 25,000 requests a second it excuses 2,500 requests that had probes. |
| **Horizons** | A step's horizon is the `xmax` of a snapshot taken after it. The first step whose horizon is above the suspect's ID is where the doubt begins. Only steps with no such probe wait for their session's next snapshot, or for the clock. It takes at most 8 MiB. |

Two things reach backward in time, and both were found by reading:

- Without row changes, a generated value may be read from the table's last rows, which the suspect may have changed. Such an insert has an infinite horizon.
- A request in doubt may lock other rows in a replay, and hold up an earlier one. So while a doubt stands, a lock timeout and what follows it prove nothing.

## What a doubt reaches

Most suspects may have changed the catalog, and so reach everything after them. Only a commit that left no trace in the WAL is confined: to unlogged tables.
`Aftermath` already follows races by row, so those tables became one more of its causes.

Spreading by stamps at the verdict was rejected. A stamp does not say whether a statement reads its session's state, so one read would have tainted a pooled session for good.
The requests are stored as at most 1,000 ranges, and the last one grows to cover the rest. That is the weak spot: in a long capture that uses an unlogged table all the time, only
early mismatches and the last rows of other tables prove a regression. A flag in each step's directions would be exact, and needs a way to read one request before the plan is stored.

## Taints end

A write in no doubt that replaces tainted cells makes them known again. Each condition has a counterexample without it:

| Condition | Without it |
|---|---|
| The transactions that were open at its commit have ended | An older snapshot still reads the random value. |
| The tainting transactions had ended before it began | An update of all rows misses a row that another is inserting. |
| Its row count shows that it found each key | `WHERE id = 3 AND false` replaces nothing. |
| The key is one integer or uuid | `'a'` and `'aé'` share a point on the key line. |
| Each key's value is known | `WHERE id = (SELECT 1)` stands for the whole table, which is safe for edges and wrong here. The first version missed this, and gave 3 false mismatches in `judging/taint-outlasts-a-partial-overwrite`. |
| No trigger, rule or policy; generated columns stay tainted | The footprint lists what may change, not what must. |

Doubts about advisory locks end in the same way, with their last holder. Objects that a replay lacks never come back. They now widen only the doubts of requests that can
meet them: before, one `CHECKPOINT` excused every column of each later query that read a clock.

## Obstacles

Rows cannot be rolled forward past a `TRUNCATE` or a schema change, but they can up to it, and the last slice runs it like any request. Three things were not obvious:

- The cuts' only check was that row changes lead to production's last digests. Past an obstacle the roll now goes on with whatever it can still apply, and the tables that match are checked as before.
  For the others, the slice before a cut confirms it by coming to the same rows. A lone stretch has no such witness, so its mismatches are in doubt.
- A schema change reaches back to the sessions that had prepared statements, since a slice would prepare them after it.
- A used-up sequence forbids the cuts *before* it, so it still forbids all.

The first try also moved the capture's end back to the obstacle, and judged 100 of 172 requests. The count of judged requests caught that.

## Results

Each case plants a change, and also replays on the unchanged server.

| Case | Before | Now |
|---|---|---|
| `judging/doubt-spares-earlier-requests` | `inconclusive` | `regressions`. The two mismatches that the direct write causes stay `inconclusive`. |
| `judging/doubt-spares-other-tables` | `inconclusive` | `regressions`, by a result and by last rows |
| `judging/taint-ends` | `inconclusive` | `regressions`, with 5 of 5 wrong results, and by last rows |
| `slices/obstacle-spares-earlier-cuts` | refused | `consistent`, and `regressions` with the change |

## Sentences as data

Six places parsed the sentences that describe a changed setting or user. One took a role named `log_reader` for a logging setting. They now read a `Deviation`. Failures carry a code
across the network, and a run's result says whether the control has seen it.

The store's errors for a full node, an old snapshot and a lack of memory were first matched against the constants that make them. Whether a run stopped or started over then hung
on a search of its reason. They are now codes, which go from the gate's report to the attempt's ending. A field in the stored result would have changed the runs' format, and only
the command that saw the failure needs it, so its coordinator keeps it. What keeps a row change from being applied is a `RowObstacle`, where it was a sentence or the empty string.

Words are still read in these places:

| Where | Why | What they decide |
|---|---|---|
| `RestoreErrors`, and `pg_dump`'s deadlock | Those programs print no SQLSTATE. `pg_restore` runs in the C locale, but a server's own words follow its `lc_messages`. | Whether a dump is tried again, and whether a restore leaves an object out or fails. |
| `IdleQueries` | A cancel and a timeout share their SQLSTATE. | Whether a client's cancel hit the gateway's own query. |
| `Gap` | Earlier releases stored only a sentence. | Whether an old capture was aborted. |
| `UnrepeatedChanges` | The keys of the stored `CatalogVersions` are phrases, such as "the sequence s", and so part of the format. | Which definitions count as changed. |
| `Acceptance`, `Reason`, `TrialRestore` | A result stores its reason as text, and `pg_restore` gives only text. | Layout and advice. A new list of accepted statements changes a verdict only through `noteIfAccepted`. |
| `RpcServer` | An older build sends no code for an unknown call or a mistaken identity. | Whether a peer is of another build or place. |
| `RpcClient`, `Refusals` | The system gives a refused connection only as words, and a quorum's failure joins those of three recorders, which one code cannot hold. | Whether a peer is down or only silent, and whether a disk has failed. |

The last is the weakest. Under `LANGUAGE=de` the JDK's own sockets say "Verbindungsaufbau abgelehnt", so the guess was that a killed gateway would then count as silent.
It did not: on Linux, `status` and `cancel` answered at once, as in English. Netty's portable transport, which other systems use, was not tried.
