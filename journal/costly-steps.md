# Replayed steps that cost far too much

**The problem.** Four ordinary loads replayed in 2 to 19 windows, though their critical paths were short. The time was in the test server. The targets were one window, and 1.3 times a statement's direct cost.

## What each change gained

Each load meets one of the changes. They ran side by side on 8 cores each, with 64 sessions flat out for 8 s, or 3 s for the last. Figures are the median and range of three runs of 688e9a1f and of d6231235, in turn.
The commits between those two that are not described here change the stop and no replayed step. The host took up to half a core on average.

| Load | Change | Windows before | After | Server's µs a request before | After | Undecidable before | After |
|---|---|---|---|---|---|---|---|
| `bulkuuid` | Lists are halved | 5.08 (4.67 to 6.24) | 0.54 (0.50 to 0.61) | 554 (445 to 596) | 128 (96 to 133) | 0 | 0 |
| `audit` | Inserted values are handed out | 2.56 (2.03 to 3.76) | 0.66 (0.62 to 0.73) | 1,699 (1,668 to 2,107) | 246 (206 to 274) | 25% | 0 |
| `pipeline` | A statement for each name | 1.56 (1.39 to 2.24) | 1.22 (1.21 to 1.23) | 299 (293 to 356) | 166 (158 to 195) | 0 | 0 |
| `purge-mended` | Rows' places are noted | 8.81 (7.25 to 13.28) | 1.99 (1.40 to 2.77) | 7,284 (6,520 to 7,940) | 997 (858 to 1,095) | 9% | 9% |

`purge` itself stores `txid_current()`, and is no longer mended. In one run on 4 busy cores it took 0.45 windows and was `consistent`.
Recording became faster after d6231235, so a window now holds more requests. That build was not timed on these loads, and neither was `shop`.

## Long lists of values

A list lay in one setting, and each value copied the rest. One insert of 16,000 UUIDs took 37 s.

| Option | Why not |
|---|---|
| A setting for each page | Settings never go away. PostgreSQL 15 sorts all of them to add one, and visits all at a transaction's end. |
| A cursor, or a table | A rollback to a savepoint must put the position back, and a read-only transaction may draw. |

So a long list is halved, and the second halves wait on a stack of settings. That takes log n settings, and copies a value log n times. A statement's own calls ask by number, and do get pages, of 128.

## Values that code inserts

| Option | Why not |
|---|---|
| Stand-ins for `txid_current()` and the like in all code | Code could use production's ID against the test server. One more call of the clock in a refactored trigger would shift every later value. |
| Wrap the call where it is written | A refactoring would store fresh values, which is a false regression. |
| Replace every column that the analysis calls nondeterministic | That hides what is deterministic in an expression, and compares nothing. |

None of these was built. A `BEFORE INSERT` trigger on the audit table does not care how the code is written. It can also compare first: a time must lie within the statement, and an ID must be the function's own.

**Wrong guesses.** The conditions on a table were asked only of production's schema. A model-run test found three false regressions within half an hour: a client's `DISABLE TRIGGER ALL`, a change that partitions
by such a column, and a change that adds a later `BEFORE` trigger. The replay now enables its trigger again, inserts the row anew, and has a name that sorts last. A row that is inserted anew gives its insert no `RETURNING`, which is still open.

**What is left.** A write of several rows in no fixed order is still mended, though it mostly finds nothing to replace. The trigger could pick production's row by the deterministic columns, and replace the serial key too.
All twelve generated workloads of this kind that were run had a taint. By the code, a write that is rolled back to a savepoint causes one.

## One text under many names

The first guess was that the stand-ins made a pipelined insert cost seven times its own time. The server's log showed a Parse for every execution. `pgbench` prepares each line of a script under a name of its own,
and [a replay kept one statement for each text](bug-one-text-under-two-names.md). The gateway now numbers a text's statements. The number is stored only where it is not 0.

**The miss.** The insert still costs about 2.7 times its direct time. One client's batches of 100, in µs an insert, each the best of three runs on a busy machine:

| Insert | µs |
|---|---|
| Native | 27 |
| With the guard trigger | 35 |
| Native, behind a statement that sets the clock | 40 |
| Native, behind one that sets all three values | 52 |
| With all stand-ins and the guard | 85 |

So 1.3 times is out of reach while the server runs the defaults through PL/pgSQL. Writing the values into the statement would reach it, but would test neither the defaults nor their cost.
One statement that gives a whole batch its values could save up to 25 µs. A guard with no `WHEN` saved about 4, and was not kept, since any user could then call what notes a foreign write.

## Rows with no key

A mend read such a table backwards from its end. After a purge, new rows lie at its start. Now the condition of an `AFTER` trigger notes each new row's place, and is false, so no event is queued.
That adds a call to every write to a table that has any mend, which was not timed. A mend still costs milliseconds, so `purge-mended` misses its window.

## The end of a replay

The command for `procedures` spent 201 s behind its replay. Stack samples showed `Overwrites` comparing keys: a map's hash adds up its cells', so keys of several small numbers shared a few hashes.
With a mixed hash, the time around a replay of 47,000 requests fell from 16.2 to 8.1 s, in one run each on busy cores. Other loads take about 5.
