# A PostgreSQL database that goes on to a later slice

## The problem

Each slice copied the base and loaded all commits before its cut. So a run had one slice for each server, and ended with the slowest, at 1.8 times an even share. More slices only meant more copies.

## The design

A slice that ends with production's rows has just been shown to be a valid base at that point. It now loads only the commits up to its next cut. The next slice's check of its first rows is unchanged, so a wrong state costs a try and never a verdict.

The store goes on to the very next slice, since it takes its tail back. PostgreSQL runs until the slice's own transactions have ended, which is usually inside the next slice, so it must skip one.
The store's schedule gives each database a stretch of neighbours, and here that would strand every second slice. So these databases take the slices in their order, and each slice goes to the one that would be at its cut soonest.
Each then loads about the whole capture once, as the last server did before.

| Not for | Why |
|---|---|
| A base of under 200,000 rows, with a short capture | A copy takes a moment, and has no dead rows. The limit is a guess. |
| A capture that changes the schema | The next preparation would take those changes for the user's. |
| A slice that ends with other rows, or that was disturbed | The next slice must not inherit that. |

At first any mismatch or doubt ruled it out too. But equal rows are all that the next slice needs, and one opaque statement in each slice would have cost a restore each time.

## How long the slices are

Equal slices end as unevenly as their servers run. Many small ones each pay for a preparation and a scan. So `--slices auto` cuts rounds of one slice for each database, and each round takes half of what is left.
The least slice grows with the base, since its scan does. `TurnsTest` runs this on 8 and 32 databases that only take time: the tail stays under a tenth, also with one at half the speed.
That is a model. The captures that were timed are too short for more than one round.

## Second tries

A straggler's slice is usually behind all idle databases, so a second try mostly begins with a restore. The first rule looked at the last 5 s of the first try, and forgot the second's own preparation.
A follower then began five needless tries in 13 slices. Worse, each loser was broken off, and its database had to be restored, which made the next slices late in their turn.

| Now | Why |
|---|---|
| A first try is left alone until it is overdue, or 30 s old. | A cold gateway starts slowly. |
| Both its recent pace and its average must say that it would lose. | A checkpoint slows a few seconds. |
| A loser runs on, for as long as that is quicker than a restore and a load. | It keeps its database. |

This rule has not been timed across machines. A running slice is never split.

## Sessions that forbade every cut

A leader that holds an advisory lock all day, or a pool whose connections each keep a scratch table, left no cut at all. A lock with a constant key needs only its statement again, and a table that each commit empties needs only its definition.
Other temporary tables have rows that no row change tells, so they still forbid cuts.
