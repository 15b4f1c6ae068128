# Settings that a slice set otherwise

Found by an independent model-run test of recording. Each gave `regressions` after a cut, on an unchanged server.

| How it showed | Cause | Fix |
|---|---|---|
| `SET DateStyle = 'ISO'` lost an earlier `DMY`. | The last `SET` of a name superseded the others. | Only the same value supersedes one of `DateStyle`. |
| `SET timezone FROM CURRENT` lost the value of a `SET LOCAL`. | A slice repeats each `SET` in a transaction of its own. | No cut follows it in its session, nor a computed `set_config` behind another change. |

**Tests.** `slices/slice-forgets-half-of-a-date-style` and `slice-repeats-a-set-without-its-local-one`.
