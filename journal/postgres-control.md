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
| When | After the run has saved `regressions`. The check claims the run again and saves a second result. | Before the first result is saved. Then every way for the check to die would need its own path back to `regressions`. Now that is what is left if it does nothing. |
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

## Undecidable requests are not promoted

The design makes any difference that the control does not share a regression, unless the request has a source of chance. Every request that is undecidable already is
taken to have one. We went through the doubts for one where a match on the control proves a regression, and found none. Dynamic SQL and a materialized view can hide
`random()`. A taint can stem from an open choice of rows, which a new planner may make differently. The catalog differs after every upgrade. Promoting any of them would
trade an `inconclusive` that shows both results for false alarms. Doing better needs each request's doubts in the capture, which keeps only the differences that they excuse.

## Tried by hand

On pgbench with 48,006 requests and a changed function, the command was killed during the control's replay. `runs` showed `regressions`, and `--resume` checked and reported
in 10 s. With another `TimeZone` on the control, the check was refused and the regression stood. The same capture was restored on 15, upgraded with `pg_upgrade --link`
to 18, and replayed as `consistent`.
