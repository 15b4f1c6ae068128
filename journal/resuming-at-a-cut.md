# Resuming at a cut

**Problem.** One lost connection ended a whole replay on PostgreSQL as `inconclusive`. Its database is at no cut, since lanes run ahead of each other, and nothing tells which commits landed.

| Option | Result |
|---|---|
| Make the run a sliced one, with the lost attempt as an abandoned try | Its mismatches would prove nothing, its requests would not be counted, and `compare` and the control would refuse the run. |
| Judge again from the cut | Counts are kept for the run, and cannot be taken back by position. |
| **A new attempt of the same run: each lane goes back to the cut, and keeps its mark of what is judged** | The store's attempts already work so. |

Three things were not obvious, and were found by reading:

- A gate skips a session's judged steps up to its first new transaction. From a cut, that would skip its login, and the commit whose rows it must apply.
- A crash empties unlogged tables and may lose commits. With no session open, a run could go on in the damaged database and blame a request. Now each login looks at an unlogged marker,
  so every result that counts is from before the crash, and a lost attempt's mismatches can stand. A connection that polls would have missed a killed command's time.
- A session that is lost while idle frees its locks, and nobody knows until its next step. Its transaction began after the cut. So mismatches from the cut on are in doubt, and earlier ones are not.

That doubt was a wrong guess at enough. Ending one session of `depot` in mid-transaction gave 3 mismatches within 105 requests, and so `inconclusive` on an unchanged server.
Taking findings back would forget real ones. Now a gateway reports a lost connection at once, and the coordinator holds any news with a difference until every gateway has answered a later heartbeat with none lost.
News with no difference pass at once, so a run that matches pays nothing.

## The lost attempt's rows

A model-made review of the docs found that a wrong write which nobody read gave `regressions` undisturbed, and `consistent` with a note after one lost connection.

| Option | Result |
|---|---|
| Call every resumed run `inconclusive` | Nothing would be left of resuming. |
| Replay the requests before the cut again | It loses the hours that resuming is to save. |
| **Compare the lost database with the cut, without the rows that later commits touch** | It costs two scans. A wrong row that is written again within 4 million requests still goes unseen. |

## Which statement crashed the server

The server's log names it, but a replay cannot read that. Every running request loses its connection at once, so the first error names a bystander as often as not.
The lanes' marks would give up to 1,024 suspects. The gates know the few that were running. Once one of those is caught in a second loss, the coordinator's horizon lets each run alone.
It is blamed after three losses, two of them alone, so a fault that strikes twice in one place is still no regression.

## Results

`ResumingIT`: a crashed server and a killed gateway give the counts of an undisturbed run in 3 attempts. A lost connection keeps 59 of 59 planted mismatches, with equal last rows.
A statement whose process is killed each time is named, though another runs beside it.

## Stretches, slices and changed databases

A `--from` stretch now resumes too, and with it a clone from inside the window. The cut is kept inside the stretch. Every transaction before that cut has ended, so the stretch's end stays the same.

Not built: a killed sliced command still starts its unfinished slices again, since it has lost the notifications that they heard. `--no-restore` would need a copy of the changed database before every run, which doubles its disk.
