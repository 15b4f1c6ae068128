# The database's state at any position

**Problem.** On PostgreSQL one server walked the whole capture to find each cut's digests, and then each slice restored and walked again, over one connection at 68,000 changes a second.
Three slices took longer than a whole replay. A `TRUNCATE`, a schema change, dynamic SQL, a notification or an advisory lock forbade cuts.

All times here are from 4 cores of a busy machine, and single runs.

## Loading row changes

1.2 million changes: 400,000 updates of a table of 500,000 rows, and 800,000 inserts into one with two indexes.

| Way | Seconds | Changes a second |
|---|---|---|
| Before: 8 MiB at a time as jsonb, on one connection (an earlier trial, on other data) | | 68,000 |
| Lines of COPY made on 4 threads, collapsed by key, a session for each table | 6.5 | 185,000 |
| The same, with a large table shared among 8 sessions | 5.7 | 210,000 |

The second was bound by its largest table, and the third by the 4 cores: a change costs about 9 µs in the server and 6 in Java. So 8 sessions and 4 readers should give about 700,000 a second. That is not measured.
The floor is the server's own insert, about 5 µs with two indexes. What stands between is the temporary table, the hash of each row, and the two maps that the parser makes for each change.

A table's old rows can be shared only if its key is its one unique index and no key changed. Otherwise two parts could each hold a value that the other frees. New rows always can, once the old ones are written.

## Digests with no walk

The statement that writes a batch returns the hashes of the rows that it deleted and inserted. That gives the digests at the cut. For those at the slice's end:

| Option | Result |
|---|---|
| The next slice's first digests | A slice ends after its cut, once its own transactions have. It would also tie tries to each other. |
| Hash the old rows and last versions without writing | A second batch needs the first one's rows, generated columns need the table, and equal rows need counting. It would be a second loader. |
| **Load them and roll back** | The same code. It costs an eighth of a walk for one of eight slices, and leaves dead rows. |

The walk also proved that the row changes lead to production's last digests. A slice that matches production's results and rows needs no such proof, so it is now made only once something differs, and kept for later runs.

## Obstacles

| Was an obstacle | Now |
|---|---|
| `TRUNCATE` | It is in the row changes. `RESTART IDENTITY` had counted as a look at a sequence, which forbade every cut. |
| A schema change | Its transaction runs again through a replay's own session, which already had the logins, fences and stand-ins. Running only its DDL between its row changes would need each statement's place in the log, which a capture lacks. Loading other commits between its steps would wait for its locks. So it runs whole, on the rows that its last statement found, where its earlier statements cannot tell the difference. |
| Dynamic SQL | Judged by its routines' words. That is a guess, but such a statement taints what follows, and the proof catches what lasts. |
| Notifications | Their times are those of arrival, which a listener's open transaction delays, so they cannot be dealt out to slices. Each slice saves what it heard and then looks for the others', and the last compares. |
| A session's advisory lock | Counted: an unlock that gives true has freed one. A transaction's lock pins only if it turned someone away. |

## Several slices on a server

More test databases on one server already worked, but need `up`, and a JVM each. A gate now has seats, each with an attempt and one loop, so that no edge of a slice crosses threads.
A server does not tell its cores, so `max_parallel_workers` stands for them, as it does for restores.

Each seat loads from the base, so eight load 3.5 captures' worth of changes in all. Copying each seat from the one before would load one, but the last would then wait for seven copies. That was not built.

A stretch of 175 requests of `shop` took 9.1 s with no class cache: 2.5 s for the command's start and the trace, 0.7 s for the copy, 0.8 s for the load, 2.9 s to prepare and 2.2 s to finish and report. The two scans took 1.4 of the server's 3.8 s.
That fixed cost is what keeps eight slices from being eight times faster on a short capture.
