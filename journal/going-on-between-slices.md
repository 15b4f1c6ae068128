# A PostgreSQL database that goes on to a later slice

## The problem

Each slice copied the base and loaded all commits before its cut. So a run had one slice for each server, and ended with the slowest, at 1.8 times an even share. More slices only meant more copies.

## The design

A slice that ends with production's rows has just been shown to be a valid base at that point. It now loads only the commits up to its next cut. The next slice's check of its first rows is unchanged, so a wrong state costs a try and never a verdict.

The store goes on to the very next slice, since it takes its tail back. PostgreSQL runs until the slice's own transactions have ended, which is usually inside the next slice, so it must skip one.
The store's schedule gives each database a stretch of neighbours, and here that would strand every second slice. So these databases take the slices in their order, each the first free one that it can reach.
Each then loads about the whole capture once, as the last server did before.

| Not for | Why |
|---|---|
| A base of under 200,000 rows | A copy takes a moment, and has no dead rows. The limit is a guess. |
| A capture that changes the schema | The next preparation would take those changes for the user's. |
| A slice with a mismatch or a doubt | Its database may hold the cause, and the next slice must not inherit that. |

## What is not known

`SlicesIT` shows that eight slices on three databases need fewer restores, with a whole run's counts. No time was measured.
`--slices auto` still gives each seat one slice. Each further one costs a preparation and two scans, so on a large database more of them pay only once a slice [compares its written rows](comparing-written-rows.md).
A second try starts from a held state only if that lies before its cut. A straggler's slice is usually behind all idle databases.
