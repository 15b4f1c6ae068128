# Someone else's schema change during a run was called a regression

Found by reading the promise about other people's writes against the code: only rows were guarded. A function that was replaced during a run gave `regressions`.
So did a loader that disables triggers around its writes, a write to a table that the run had made, and a revoked role.

| What | How it is noticed |
|---|---|
| A schema change | Event triggers note each command from a session that is not the run's, unless it only concerns temporary objects. |
| A write to a new table | A third event trigger guards each table that the run makes. Not if the database has event triggers of its own, which would see the guard come and go. |
| Roles, rights on the database, settings | No event trigger sees these, and no replayed request alters them. They are compared at the run's start and end. They only excuse differences, since clusters may share a server. |

Comparing definitions alone lost: it cannot tell the capture's own schema changes from others', and misses one that is undone. It remains for a user who may make no event trigger,
on a capture whose requests cannot change the schema. Other captures have no cover there.

Cost: two more reads of all definitions for each run, a call of a trigger function for each replayed schema change, and a trigger on each new table.

Tests: `judging/foreign-schema-change-is-a-regression`, `foreign-schema-change-without-a-superuser`.
