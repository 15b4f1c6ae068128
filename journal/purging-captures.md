# Purging captures, and hiding values

## The problem

After `capture delete` and `clean`, a trial found customers' values in 38 files of reports and recorders. `replay` always wrote a report with values.

## Purging

| Option | Verdict |
|---|---|
| Keep a list of all that is made of a capture | Lost. Earlier releases kept none, and a crash between making and noting leaves a copy. |
| **Find things by the capture's name** | Chosen. Runs, `report.json` and the databases' comments all have it. So a purge can be repeated after the capture is gone, when a server is back. |

The capture goes first, since that step is refused while it records. Comparisons lie in the second run's folder, which may be another capture's, so they are looked for by the first run's name.
A renamed copy is listed and not dropped, since renaming is how a user keeps one.

## Expiry

A planner could delete a capture on time, as it stops one. It cannot reach the reports or the former servers, which only the machine that runs commands knows.
That would expire a capture and leave its values. So expiry is `purge --older-than`, from the user's scheduler.

## Values

`values = "hidden"` takes effect where `Reports` makes its `Decoder`, and not in each command. So a new command cannot forget it.
