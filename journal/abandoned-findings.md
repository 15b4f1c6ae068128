# Mismatches of work that was given up

## The problem

Rows were spoilt on one of two test databases during a sliced run, which then had 1,667 mismatches. With that database killed 12 s later, the
same run ended as `consistent`. The slice ran again on the sound database, and only the try that finished was ever read.

The same kind had a second member, found by looking for every place that drops a chain of checkpoints. A whole run starts over if its test store was restored, or
has lost a snapshot that it needs. That left all earlier findings behind.

## Options

| Option | Why it lost, or won |
|---|---|
| Keep a flag "some try differed", and end as `inconclusive` | Four lines, but the user gets no request to look at, and a deterministic bug plus one lost machine would stop being a regression. |
| Never start over, and never repeat a slice, once there is a mismatch | A fault would then cost the verdict, and faults may only cost time. |
| Copy the other tries' findings into the run's own folder at the end | They can be millions, and would all pass through memory. |
| Pin each abandoned chain by its last checkpoint's key, and merge when reading | Chosen. A late try may go on writing, and changes no saved result. |

The tries are found by listing the run's folder, and not from the ledger of slices. So the tries of a command that was killed are found too.
The reader is now a merge by each chain's watermark. Before, it relied on slices following each other.

## The verdict

A mismatch must mean a real regression. Only the end of a run asks the store whether someone else wrote to it, and a lost database cannot be asked. So:

| The abandoned work found | Verdict |
|---|---|
| only what the counted work found too | unchanged |
| more, and it finished with `regressions` | `regressions` |
| more, and it did not finish | `inconclusive`, with all mismatches listed |

Each confirmation of answers could carry the count of foreign writes, and so vouch for findings as they come. That would turn the last row into `regressions`. It was
not built: the row needs a bug that strikes once and a lost try together, and `inconclusive` hides nothing.

## What else had to change

- An attempt that was lost did not save its last half second of findings until its next attempt began, which on a dead database is never. It now saves at once.
- A run concluded without waiting for overtaken tries. It now waits until their findings are saved, which needs only the recorders, and not until they have ended.

On real processes, the same spoiling and kill now end as `inconclusive` with 163 mismatches, each listed once.

## Stalls

`longest_stall_ms` was 294 for a run that had stood still for 150 s, for the same reason: only counted tries were read. Reading the others is not enough, since the stall
lies between two tries. The run now times each slice's front across tries, and any time in which no slice moves.
