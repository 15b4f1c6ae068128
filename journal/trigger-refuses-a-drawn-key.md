# A trigger refuses a row for its drawn key

## Problem

No probe can follow a failed statement, so its draws are unknown, and a replay gives it a spare key. A trigger that had refused key 2 let the spare one pass, and an unchanged server gave `regressions`
(`judging/trigger-refuses-one-drawn-key`).

## Options

| Option | Why not |
|---|---|
| Doubt every such insert | Most such triggers only name the key in their error. A changed `RAISE` would be excused, which the script `raised-changed` forbids. |
| Follow the key to the trigger's conditions | It can go through variables, routines and tables, and each missed way is a false regression. |
| Ask for `currval` after the rollback | It is one more probe on production, and gives only the last of the statement's draws. |
| **Treat it as an error on a row that a plan may skip** | Chosen. |

That rule exists: the difference is undecidable, unless the statement uses changed code. It now also holds if code raised the error and a trigger reads the drawn column. The insert failed in production, so the replay
rolls it back and taints nothing. The script `refused-for-a-drawn-key` has early and late triggers, a block and a savepoint.

## Cost

If a changed setting, and no changed code, stops such a trigger from refusing a row, that is undecidable where it was a mismatch.
