# A check of `xmin` hid a changed policy

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** Row security turned an update away in production, a changed policy admitted it, and the run was `consistent`.

**Cause.** No rows counts as a stale version, so the replay makes the check fail. Only changes that may write were held against that.

**Fix.** Any change that reaches such a statement makes the run at best `inconclusive`.

**Tests.** `judging/xmin-check-hides-a-changed-policy`.
