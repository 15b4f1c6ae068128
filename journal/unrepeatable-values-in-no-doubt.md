# Values that cannot be repeated, and were in no doubt

Found by an independent model-run test of verdicts on PostgreSQL. Each gave `regressions` on an unchanged server.

| How it showed | Cause | Fix |
|---|---|---|
| A `COPY` gave a time column the word `now`. | Only constants and parameters were searched. | A gateway notes whether a field is such a word, and the `COPY` is in doubt if its table has times. |
| A routine returned `SQLERRM` for the first of two bad rows. | The order of bad rows was in doubt only if the request failed. | It is also where code that may fail on several rows catches errors and uses their particulars. If it only raises them, only its messages are. |
| `set_config('lock_timeout', NULL, false)` gave the replay's own timeout. | It was not taken for a read. | It counts as one. |
| `current_setting` had a computed name of a server's setting. | Only whole names were known. | A computed name is in doubt unless a constant or an argument has a custom setting's dot. |

Stored text that is cast to a time is in [stored-time-words.md](stored-time-words.md).

**Cost.** A recording gateway reads each byte of a textual `COPY FROM` once more.

**Tests.** `judging/copied-now-is-a-regression`, `caught-error-names-another-bad-row`, `CopiedTimesTest` and `AnalysisIT.doubts`.
