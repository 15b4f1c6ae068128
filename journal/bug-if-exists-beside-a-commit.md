# `IF EXISTS` skipped its work before a commit, and was replayed after it

Found by generated seed 210005. `DROP TABLE IF EXISTS` found no table, and ended just after another session had committed one of that name. The replay dropped it, or here was denied the right to, and gave `regressions`.
`CREATE TABLE IF NOT EXISTS` beside a `DROP` does the same.

**Cause.** A schema change runs where it ended, since it may have waited for a lock. But no lock guards the look-up of a name.

**Fix.** `ExistenceChecks` takes each such command that ran beside another session's commit of definitions.

| Production's command | The replay |
|---|---|
| left its transaction with no ID, so it skipped | runs it and always undoes it. Only that request is in doubt. |
| has one object, got the ID, and met one commit on that name, so it worked | runs it, and it is exact |
| is any other, and the commit takes or frees its name | runs it in doubt, with all that follows |

**Failed fix.** Trying it at its start and at its end, as a failure is. A last try that succeeds stays, so the table was dropped all the same. The flag `NEVER_STAYS` is new.

**Tests.** The scripts `if-exists-skips-before-a-commit` and `if-exists-skips-a-part` gave `regressions` before. `if-exists-waits-for-a-swap` bounds the doubt.
