# Everyday events that still give a wrong verdict

**Found by** an independent model-run test of clients. Each case's header has its cause, and each is expected to fail. The code came in 08d7baf1.

| Bug | Tried | Case |
|---|---|---|
| A bypassing job's partition gets a trigger, is used before its attach, is detached and then dropped, or comes and goes within the capture | Doubting upkeep that the two catalogs do not explain. Two of the four went from `regressions` to `inconclusive`, but kept their mismatches, so it was not kept. | `events/partition-detached-and-then-dropped` |
| A committing `CALL` sets a time zone or role | Nothing yet | `events/committing-call-leaves-a-time-zone` |
| A bypassing `COPY FREEZE` | Nothing yet | `events/direct-reload-with-freeze-is-a-regression` |
| A driver's own query now fails | The rule for an accepted statement's new error did not catch a right that was revoked on a built-in. | `judging/drivers-failing-query-is-accepted` |
