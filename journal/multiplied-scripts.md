# Multiplying the scripts by modes

Row changes, mending and replays without a superuser each came with their own tests, and the older scripts never ran with them. Changes that
those scripts catch then ended as `consistent` once a statement also wrote the clock. Listing such cases one by one does not end, so
`Variants` derives them: each script is run in every set of modes that alters it.

| Choice | Why |
|---|---|
| A variant asks only for no mismatch, or for no `consistent` | A mode rightly moves a verdict between `regressions` and `inconclusive`, and changes the counts. |
| Accepting is always on, with the list of an unchanged replay of the same capture | It can only bring a run nearer to `consistent`, so leaving it off would double the work and find nothing more. |
| The clock is written into the statement's text | A default's value is recorded and given back, so it would never need mending. Only plain inserts and updates of the schema's tables are rewritten: 95 of the first 166 scripts had one. |
| A script with a change runs on one version | An upgrade alone can make a run `inconclusive`, which would pass for a catch. |
| Writes go past the gateways only with row changes | Without them the capture has a gap, which `BypassIT` tests. |
| A variant whose own SQL fails is skipped only if a list names it | Many scripts need a superuser or their session's state. At first any such variant was skipped, which let a gap in `upserts.sql` pass that came in one capture of four. |
| The share for CI is drawn by a hash of each name | A seeded shuffle would draw another share whenever a script is added. |

The first product had 1,416 variants, and took 12 minutes on three machines of 8 cores. Of the 1,345 whose results were read, 1,226 passed,
66 were skipped and 53 failed. Only 8 of those were Reprise's wrong verdicts, in three scripts: a new deferred key that mending hid, and two kinds of
false mismatch without a superuser. The others corrected the test:

- We took every `inconclusive` after a change for a catch. But some scripts only reorder rows, to show that this is no regression, and a mode may
  rightly make those `consistent`. They now ask for no mismatch. That found a false regression, in `bad-rows-write.sql` with a clock.
- A write past the gateways that fails or changes no row leaves no trace, so no change to it can show.
- A refused start or restore is no verdict.

The second product found two false regressions without row changes: the one above, and a trigger that copies a random default. It also hung, since a
variant's sessions waited for each other. In the third, 1,624 variants passed, 90 were unfit and 18 failed. Two of those were the trigger's, which pass since its fix.
The other 16 are in `variants-left-out.txt`.
