# Adopt holds its own changes against a clone

Found by an independent model-run test of physical clones.

**How it shows.** An untouched clone was refused for the rows that `adopt` wrote to pg_timetable, or that an audit trigger wrote for it. A read of the jobs that it had stopped was a regression.

**Cause.** The clone is made harmless before it is verified, with event triggers on, and nothing noted the stopped jobs.

**Fix.** Event triggers are muted for that work, and those that fire on a replica no longer do. Triggers on unlogged tables are off while those are refilled. Lists of jobs are exempt from the search for edits. Both are named as unlike production's, so differences are inconclusive until one replay has had none.

**Tests.** `clones/adopt-refuses-its-own-write-to-pg-timetable`, `clones/adopt-sets-off-an-audit-trigger`, `clones/adopt-fails-on-an-always-event-trigger`, `clones/stopped-cron-jobs-are-a-regression`, `clones/adopt-fires-no-trigger`.
