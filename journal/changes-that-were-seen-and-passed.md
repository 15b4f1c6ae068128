# Changes that a replay could see, and called consistent

Found by an independent model-run test of PostgreSQL's verdicts. Some were listed in the manual as missed.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A revoked right made an unchanged login trigger turn a user away. | Only a change to the trigger's code counted. | Any change that the trigger may reach counts, as for an interrupted statement. | `judging/known-login-trigger-turns-a-user-away` |
| `CREATE INDEX IF NOT EXISTS` built an index that production had. | No message below `WARNING` was kept. | Captures of format 5 keep the SQLSTATEs of the server's notices about schema changes. | `judging/known-lost-notice-is-consistent` |
| Changed deferred code made the server warn at each commit. | A commit's warnings were not looked at. | They are named. | `judging/known-warning-at-commit-is-consistent` |
| A write that raced matched in an early try, and all its tries were undone, with what a new trigger wrote. | The early try's result vouched for it. | It is undecidable if it may reach a change. | `judging/known-undone-try-loses-a-new-write` |
| A changed function failed on another table's `NOT NULL` column of the same name. | The error's digest had only the column. | It has the table too. An earlier capture's digest still matches by its column. | `judging/null-in-another-table` |
| A dropped unique index made a login trigger's `ON CONFLICT` fail. A test of the first fix found it. | That fix left out all indexes. | Unique ones count. | `judging/login-trigger-meets-a-unique-index` |

Notices and a commit's warnings give `inconclusive` and no mismatch: versions differ in the first, and a capture lacks the second. They are not compared
in a run that restored for itself on production's version and settings. Notices from planning are left out, since a cached plan sends none.

Cost: after a change, a commit that warned in production too makes the run `inconclusive`. A commit's warning that is lost still goes unnoticed.
