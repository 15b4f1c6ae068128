# One lost race excused every other

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A race on one table came out otherwise in every replay, and a changed price on another table was then only undecidable. So was a racing `UPDATE` whose own value was wrong by a thousand.

**Cause.** One note stood for all of a run's races, and any other result of a racing write counted as a lost race.

**Fix.** Each statement that raced has a bit, and the stop gives each request and table the bits that it depends on. Races are lost and settled bit by bit. A bit for each execution lost: a busy capture has thousands, and each
needs taints of its own. A write that waited runs where it ended, and there takes production's rows and maybe more. So it has lost its race only if it fails or comes to more rows.

The same mistake was in two more places. A read after any race lost the confinement of its clock to one column, even once the race was settled. And a difference that a race excused could be accepted though its statement used changed code.

Asking only whether the statement uses changed code was rejected: a harmless change would turn a real lost race into a regression.

**Cost.** The stop keeps taints for each racing statement. Past 63 of them, bits are shared.

**Tests.** `judging/known-lost-race-excuses-another-table`, `known-wrong-racing-write-is-a-lost-race`, and the script `races-are-told-apart`.
