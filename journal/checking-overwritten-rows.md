# The way from the stop to the verdict

## The problem

A follower of 20 million requests had its verdict 170 s after the stop, against a limit of 5 s. [A thread dump](where-the-time-goes.md#following-a-capture) put about 100 s of that in one check.
When a replay writes production's row over its own, it notes what it found. That is compared with the row as production had it just before. The check parsed the whole row log for each 200,000 notes, and ran for both verdicts.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The orderer stores the old row with each edit | It would keep every row's last version, and the capture would grow. |
| Cancel the notes in the test server's decoded changes | A plain replay has no slot, so it would need a second check. |
| Keep each row's latest version, with a cursor that stays behind the replay | It must know which notes have all come. A late one needs a second pass. |
| One hash for each version | An update leaves out large values, and a note leaves out generated ones. The two then hash other columns. |
| Keep every table's history from the start | About 150 bytes for each row change, or gigabytes at the full size, for tables that are never overwritten |
| **Keep the history of the tables that have notes, by position** | A table's first note costs one pass over the log so far. |

`RowHistory` appends each change to a temporary file, with a pointer to the row's version before. So notes may come in any order, and nothing needs to know how far the replay is.
A long value is kept as its first 40 characters and a hash, which gives the same words as before.

Every 3 s, a follower deletes the notes that agree. It leaves each table's first difference in the table, so a resumed run needs no further state, and the last check is the same code on a few rows.

## Figures

A synthetic log in memory, and the notes on a real server. One change in eight updates one of 100,000 rows and is noted. The last note is wrong, and both builds named it in the same words.
The four cores were busy with tests, so the processor time says more. The two builds ran in turn, each in a new process.

| Row changes, and notes | Runs | 531c9353 | Now, all at the end | Now, what a follower has left when all notes are checked and vacuumed |
|---|---|---|---|---|
| 1.6 million, 200,000 | 1 | 32.4 s (15.8 s of processor time) | 4.6 s (9.1 s of processor time) | 6 ms |
| 4.8 million, 600,000 | 3 | 41.9 to 56.5 s (49.0 to 51.8 s of processor time) | 6.2 to 8.0 s (10.8 to 13.1 s of processor time) | 41 ms at most |

The old check ran twice in a follower. These sizes are too small to show its square, and the new one's times include the compiler's warm-up.

## What else grew

We read the code between the last request and the report, and the test server's statement log of a small `orders` run with 400 tables.

| Step | Before | Now |
|---|---|---|
| Finding the first mismatch, or the kept undecidable results | A round trip for each checkpoint since the first of them. That is 14,400 for two hours, or 6 minutes at 25 ms, and a verdict did it several times. | A checkpoint's parent is the last one with results, and reads go ahead. `ChainTest` allows 10 round trips for one early mismatch, and 125 for one in every 50 checkpoints. |
| Setting and noting the sequences | Two round trips for each, for both verdicts | Two for each 200 |
| The test server's scan | Three round trips for each table | Small tables go 50 at a time. Both verdicts together took about 220 statements, against 1,786 without this. |
| The critical path | One pass over all graphs after the stop, which the printed verdict waited for | The follower makes it as the chunks come. The verdict is printed before the report. |
| Naming the rows that differ | One thread parsed all row changes | Several threads, and only those tables' lines. The early verdict names no row. |

The path's sample was thinned by the plan's whole length, which a follower does not know. It is now thinned by the requests so far, and its links are compacted when they fill up.

On four cores, that small run had its early verdict 7.7 s after the stop and the last after 8.5 s. The stop itself took 6.2 s. **No long capture has been followed on this build**, so that the time stays flat is read from the code and the figures above.

## The early verdict

**After a resume.** The slot now outlasts its command. Each round writes a message to the WAL, and the reader's state at that message is saved in the test database. Only then is the slot moved on.
The message is not transactional, so it lies between two commits. The driver's own confirming is off, since it may pass a commit that no checkpoint has.

A forgotten slot would fill the test server's disk. So it lasts only where `max_slot_wal_keep_size` bounds it. A test gateway could hold a temporary one instead, for as long as the sessions, but would then also have to do the hashing.

**When rows differ.** A table surely differs if both sides wrote a whole row and the hashes differ, or if a row is left on only one side. An update on one side alone may have changed nothing.
Such a table counts as differing and in doubt, and the early verdict is printed only if it is `regressions` all the same.

## What is left

- If a large table's first overwritten row comes in the last seconds, the verdict waits for one pass over the row log. A resumed follower makes that pass in the background.
- The last verdict waits for both scans. If tables differ, it also makes one pass to name rows.
- Each verdict counts the mended statements in a table that grows with them.
- The report still lists all of the plan's blobs, and traces every mismatch.
