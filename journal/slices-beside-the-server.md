# A slice's work, beside its server

## The problem

On 531c9353, eight servers took 143 s for 5.5 million requests of `orders`, on machines 3 to 25 ms apart. The bases were restored after 24 to 31 s. Then the servers stood nearly idle for 21 to 31 s more.
Even the first slice, which loads nothing, took 12 s to its first request.

The server's log of one short stretch showed why: **13,130 statements**, nearly all in series, for a database of 400 tables. That was with a template, so with no `pg_restore`.
The command also sent each server the whole base, and parsed each slice's row changes again at its end.

| Statements | For |
|---|---|
| 2,400 | two scans, with three statements for each table |
| about 2,700 | loading and forecasting |
| 522 | sequences' positions |
| 458 | defaults' stand-ins |
| 400 | guards |

## Options

| Option | For | Against |
|---|---|---|
| Batch each step's statements | It helps whole runs too. | Two dozen places, and each new step brings the cost back. The base still passes through the command. |
| Move the slice's coordinator to the gateway | The command would do almost nothing. | Claims, takeovers, the plan's repair and a lost gateway's findings would all change. The command used under a core while eight replayed. |
| **Move the test database's side: restore, preparation and finish** | The same code runs in another process, and the coordinator stays as it is. | The gateway needs `pg_restore`, and holds the slice's state. |

Only the third was built. It replaces [the service that only loaded](loading-beside-the-server.md).

- Fencing stays with the command. Where the work asks whether it is still wanted, the question goes back with the next poll.
- The command checks that the server is not production, and sends its identity. The gateway refuses any other, since the same URL may lead elsewhere from its machine.
- Work that nobody has asked about for 20 s is given up. Its warnings go to the command.

## Loading

Commits were looked up one by one, in the order of their requests, by four readers. Now the log's parts are parsed side by side, and filtered by a bit for each transaction.
The log's order serves as well, since two commits of one row have the same order in both.

A batch used to end between transactions, for unique keys' sake. That was needless: the server checks a key at each row, unless the check is deferred, and then it is off during a load.
So a commit of any size loads in pieces, and the hand-over to the command in mid-load is gone.

A database that goes on loads under its last slice's token. The guards then show anyone else's write, so its tables need no scan at the next start.

## What it gave

One run each, of `orders` on eight servers across machines, with `--slices auto`. The captures differ in length, and the second run copied templates that a follower had left.

| Commit | Requests | Restored, s: half (last) | Loaded to the first cut | Replayed | Verdict |
|---|---|---|---|---|---|
| 531c9353 | 5.5 million | 24 (31) | 52 (62) | 107 (139) | 143 |
| 6b4b1a34 | 3.0 million | 6 (10) | 16 (24) | 41 (51) | 54 |

So half of the second run was still not replay. That is about twice the limit, where 1.5 is the target. 32 servers were not timed, and nor was a database that outgrows memory.

On one idle machine, loading the rows of 0.6, 1.2 and 1.9 million requests took 2.4, 2.2 and 2.5 s, and a forecast 1.5 s. Most of that is paid for each table, and some 40% of that part for describing it anew in each load.

## Not built

**Stored net changes.** They would spare the parsing, and cost the recorders bytes that they are short of. The server's share stays.

**One scan for each server and run.** Each slice still ends with a scan. No decoding is needed to avoid that. A load takes its digests from the rows that it finds, so a wrong row's share of
the difference between a table and its summed digest survives every later load and replay. One later scan therefore finds the wrong rows of all slices before it.
But those slices count only after that scan, a lost server loses them all, and the last slice must be held against the sum as well as against production. For now a large base gets fewer slices.
