# The control replay

## The problem

Doubts are predicted from statements, so whatever the analysis cannot see becomes a false regression. `ControlIT` has one that no analysis of statements will
find: production has an expression index whose `IMMUTABLE` function was replaced after it was built. A restore builds the index afresh, and a query through it
returns another row. Unchecked, that is `regressions` on a server with no change.

## Choices

Only the chosen options were built. The others lost on reasoning, and have no figures.

| Question | Chosen | Other option, and why it lost |
|---|---|---|
| Who talks to the control | The test gateways. A run's ticket says which server it is on. | A second test database with gateways of its own. That adds a node and ports, and `status`, `pause` and `cancel` would have to look in two places. The two replays never overlap. |
| When | After the run has saved its result. The check claims the run again and saves a second result. | Before the first result is saved. Then every way for the check to die would need its own path back to `regressions`. Now that is what is left if it does nothing. |
| Where its findings go | A hidden child run, like a try at a slice. | A run of its own would be the one that `--resume` finds, and a consistent one would settle the capture's doubts. |
| How reports learn of it | One new checkpoint replaces the run's chain, with the excused mismatches as undecidable. No reader changed, nor any format. | A list of excused requests beside the chain, which every reader of findings must apply. It would have no limit, where the checkpoint takes 20,000 mismatches, about 40 MB at worst. |
| Pace | Flat out. | The test run's pace would give `compare` a baseline, but doubles the wait for an hour's capture. So the control gives no baseline yet. |

## What could have hidden a regression

- **A control that shares the change.** The test server's own URL would excuse everything but a change to the restored database. So would the new minor version in a
  minor upgrade, or the same changed setting. All three are refused. A capture names only the major version, so production is asked for the minor one.
- **Equal digests.** Rows in a wrong order get the complement of the right digest, whichever wrong order it is, and all differing notices share one code.
  So the samples must be equal too. The price: two servers that share a limit and return unordered rows in different orders still give a regression.
- **Unknown contents.** A table that could not be digested has the same placeholder on both servers, and is never excused.
- **`consistent`.** With `--accept`, an excused request could pass like any undecidable one. But a limit of Reprise means that the statement was not tested,
  so the best verdict after a check is `inconclusive`.
- **A limit that the control shares.** We first compared only the settings that alter how values print. With `temp_file_limit = 1MB` on the test server and the control, a sort
  failed on both, and the verdict called that a limit of Reprise. Now every setting must be production's, apart from a list that cannot alter a result.
  Settings that no session can change are not in the capture, so production is asked for them, and for its versions of extensions and collations.

## Convicting

At first the control only excused. We had gone through the doubts for one where a match on the control proves a regression, and found none, since dynamic SQL and a materialized view
can hide `random()`. So a changed function behind dynamic SQL gave `inconclusive`, or `consistent` once its statement was accepted, though the control had matched production.

| Option | Why it lost, or won |
|---|---|
| Convict wherever the control matches production | A coin flip matches half the time, and a new planner may pick other rows under an open `LIMIT`. |
| Replay twice on the control, and call what is stable repeatable | It triples the work, and two equal servers make the same choice of plan. |
| **The stop notes where chance reaches** | Chosen. A short list of doubts is known to be decided alike in every replay, and all others count as chance. A second set of taints follows chance alone. |

The list has two grades. A materialized view's query can be analysed, so a third result convicts there. A lost race can lead to
values that were never recorded, so it convicts only if the control matched production in every execution of the statement. None of these options was measured against the others.

Unreadable dynamic SQL was at first in the second grade, unless its text, its arguments or the code that they name had a word such as `random`. A text that is computed, or read from a table,
hides from any search: `control-chance-in-dynamic-sql.sql` got `regressions` that way. Now all of it counts as chance, and the search is gone. The price is that a changed function
behind such SQL is only undecidable again, and passes if its statement is accepted.

The server's state stays undecidable. `SELECT version()` matches on the control after every upgrade, and the analysis does not tell it from a process ID or a statistic.

The control replays only if some undecidable request could be convicted. Otherwise each run with one `random()` would take twice as long.

## Why it is off by default

It needs a third server with production's version, settings, roles and extensions, which Reprise cannot make. The docs used to say that the control tells a regression from a limit,
and a verdict without one did not say that it lacked this check. Now each `regressions` on PostgreSQL does.

## Tried by hand

On pgbench with 48,006 requests and a changed function, the command was killed during the control's replay. `runs` showed `regressions`, and `--resume` checked and reported
in 10 s. With another `TimeZone` on the control, the check was refused and the regression stood. The same capture was restored on 15, upgraded with `pg_upgrade --link`
to 18, and replayed as `consistent`.
