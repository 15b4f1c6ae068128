# Three more ways past a sequence's lower bound

**Found by** independent model-run tests of PostgreSQL's clients and of recording. Each was a regression on an unchanged server.

| The sequence went back by | Cause | Fix |
|---|---|---|
| The rollback of a restart | Bounds were dropped at the restart alone. | `SetBacks` drops them at any error, rollback or end of a session in such a transaction. |
| `EXECUTE` | Only the running statement's text was read. | After a `PREPARE` that may set one back, each `EXECUTE` of that session drops them. |
| Its own cycle | With no bound, N draws that end at N pass for the sequence's first. | If the sequence is known to have stood further on, they prove nothing. |

**Cost.** The next statement that draws several values takes them from row changes, `RETURNING` or the surviving rows.

**Tests.** `ordering/undone-restart-beside-a-longer-load` and `executed-setval-beside-a-longer-load`; `ordering/rolled-back-restart-proves-a-false-run` and `cycling-sequence-proves-a-false-run`.
