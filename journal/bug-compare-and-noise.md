# `compare` takes noise for a change, and a change for noise

**Found by** the counts in [comparing-runs.md](comparing-runs.md). Most of it is open.

**How it shows.** Identical runs are called slower or faster. A slow path that is a fifth longer is missed. A capture's only statement was in no list below 2.5 times.

**Fix, for the last.** Such a statement is under `maybe_slower` from a tenth or so on. [Nothing in its runs](lone-statement.md) can tell it from the machine, so it is still not `slower`.

**What was tried for the others.** We kept the timings of 18 pairs of identical replays, of 1,200 requests of three statements, on four overloaded cores.
Three pairs were flagged, each for the slower half of a short statement, at 1.6 to 1.9 times. The slower halves of identical runs differed by 0.36 to 2.2 times, so none of four real slowdowns of a fifth stood out.

| Option | Result |
|---|---|
| Confirm by a second pair | The next pair never flagged the same statement, so it would have removed all three. But `compare` has only the runs that it is given, and already pools several a side. |
| Count as noise how far the others' slower halves moved | It was not built. It would let two real changes hide each other, and three alarms are too few to tune on. |

**Tests.** `ChangesTest`. `reports/identical-runs-are-called-slower`, `reports/slower-half-is-a-fifth-slower` and `reports/lone-statement-takes-twice-as-long` are expected to fail. They judge two of those stored pairs, so no clock decides them.
