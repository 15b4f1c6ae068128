# What lies around the tables on PostgreSQL

The final state covered only tables, and sessions got only some of production's defaults. `SurroundingsIT` has a test for each
finding. All five failed before the change.

## Sequences

A replay hands out captured values with `setval`, in the graph's order, so a sequence ended wherever its last draw happened to
be. The next `INSERT` by a person could then hit a duplicate key.

| Option | Outcome, on paper |
|---|---|
| Compare last values | Not exact. Sequences ignore snapshots, and production goes on drawing after the stop. An exact reading needs a second pause. |
| Never let the stand-in lower a sequence | Needs a second `setval` in every draw, since the first is what makes `currval` right. |
| Copy production's values at the end | Chosen. They are no earlier than any captured value. |

So the values are copied, and the verdict says that they were not compared. The increment is compared, because given values
would hide a change to it. A run that is cancelled leaves its sequences as they are.

## Materialized views

A restore fills them afresh, and no SQL puts stale rows into one. Calling each stale view a doubt would make most databases that
have one `inconclusive` for ever. A view that differs is therefore named and left out if production's was the same at both ends.
One that was refreshed and differs is a doubt, not a regression: its query may read the clock, or have raced with commits.

`REFRESH` and `TRUNCATE` do not respect older snapshots, so a digest that runs after one sees the wrong rows. The snapshot's
`pg_class` still names the old file, which gives that away with no lock. This was found by reading, and has no test.

## Defaults

Every replayed session logs in as the test URL's user and then changes its identity, which does not change its defaults.

| Finding | Now |
|---|---|
| `ALTER DATABASE … SET DateStyle = SQL` made the restore fail: the driver closes a connection whose `DateStyle` is not ISO. | Defaults are stored without being taken on. |
| The test user's own role defaults reached every other user's sessions. | Each is overridden with the database's or the server's value. |
| `ALTER ROLE ALL SET` was lost, and a role's default beat the client's `options`. | Both are in PostgreSQL's order. |
| Production's role defaults were recorded as the client's, so changing one on the test server changed nothing. | The test server's value wins unless it is one that production had. |
| Generated values and names went as UTF-8 text to sessions with another client encoding. | They go as bytes. |

Forcing production's server-wide `TimeZone` on the test server was rejected. It would hide just the kind of change that a replay is
for. The verdict names the difference.

## What a dump and a stand-in lose

Each of these scripts gave `regressions` on an unchanged server.

| Script | Cause | Now |
|---|---|---|
| `constraint-order`: 3 false mismatches | A dump makes constraints by name, and the oldest one decides the error. | They are restored in the order of making. |
| `database-rights`: 9 | A dump has neither the database's owner nor its `CREATE` and `TEMP` rights. | Copied. |
| `current-values` | `currval` followed a draw that had got a spare value. | In doubt, for that session and sequence only. |
| `serial-upserts` | A row that an upsert updated has the transaction's ID too, so its old key passed for a drawn one. | Rows are no evidence if the transaction may have updated them. |
| `unrepeatable-errors` | The error came from a publication, or from a right that a stand-in did not check. | In doubt. |
| `union-of-equals`: 2 | `UNION` keeps either of 1.0 and 1.00. | In doubt. |

An unknown C extension used to run as it was, and could reach the network. A list of the harmful ones has no end, so volatile C functions are now cut off unless their library is on a
list of harmless ones.

## The server's clock

The check from outside moved it. Set back on the test server, it hid a new restore behind an older one, since names sort by time. A name now takes a time after
all earlier ones. Put forward on production by 60 s, it made a paced replay of a 9 s window take 69 s. A gateway now saves each jump of over 2 s against its own steady clock,
and the stop takes those out of the requests' times. The order still uses the server's readings, for which a forward jump is harmless.

The next check found two faults in that. An idle gateway reports two jumps as one, which was dropped whole if another gateway had seen either. And a forward jump
under load made a gap: a probe from just before it, answered after one from just behind it, looked like a clock set back. Each probe is now held against the estimate from when it was sent.

It also found the worst fault of the product: a capture that was silently trimmed. Only a gateway's next probe noticed a clock set back. If none came, the stop
ended the window at the server's earlier time, and 116 of 187 reads made a `complete` and `consistent` capture. The stop now asks each gateway for the least that the clock can read, or
takes that from a drained one's last block, and holds its own reading against it. Comparing with a reading from after the seal was rejected: it misses any step that is shorter than the sealing.
The first version asked before the snapshot, so a paused gateway held that up and lengthened the window. Now the snapshot comes first, and each answer is taken back to it on the command's steady clock.
That made a needless gap if the clock jumped forward while the stop waited for an answer, which looked rare and cost the next check four captures. Allowing for a jump that the command
sees would let one hide a set-back. So a gateway now remembers each leap of its estimate, and answers with what it knew at the snapshot. That covers every request that had been answered by then.

## Killed and paused nodes

Reading found no way for an agent to cause a double write: only the gate starts a request, and it keeps the results. It found three
other faults.

- A cancelled run's last write could commit after the next `--no-restore` run had checked the rows. The guard trigger took it for the
  replay's own, and the verdict was `consistent`. The guard now names its run, and is made before the check, which waits for open writers.
- `set_config('idle_session_timeout', …)` passed the filter for `SET`, so a session that waited for a paused agent was ended.
- A server that waits for a paused gateway to take a large result runs into the session's `statement_timeout`, and the verdict was
  `regressions` (`SetbacksIT`). The statement's transaction is lost by then, so the run now ends as `inconclusive`.

## The test server's clock

The outside check saw one replay hang as the test server's clock was set back by a day ([promise-check.md](promise-check.md), finding 13). A try may meet a lock whose
holder waits for it in the graph, and only `lock_timeout` ends that. PostgreSQL keeps each timeout as a wall-clock time (`fin_time` in `timeout.c`), so one that is running
lasts the day. The check then staged it, for a try's 2 ms and for the 3 s of any other statement.

| Option | Outcome |
|---|---|
| End the run as inconclusive, once a wait that began in the future has lasted 5 s (a30a19a) | No hang, but it throws a run away that could go on exactly. The check demands a verdict. |
| Send a cancel request after a fixed time | Not built. It cannot tell a lock wait from a slow statement. |
| Ask `pg_stat_activity` about overdue round trips, and cancel a lock wait that began in the future | Chosen. |

A round trip is looked at 100 ms after its lock timeout, and then at doubling ages, so a long query costs a few connections. A cancel can land after its lock was granted. The
step therefore waits for the cancel's result, and a cancel that its statement did not get ends the run. A stretched `pg_sleep` has no such remedy.

Reading `timeout.c` for this showed the opposite fault. Since version 14 an alarm stays pending from one statement to the next. If the clock jumps ahead and that alarm goes off, the
running statement's timeout seems to be over: one of 4 s fired after 1.0 s, in a statement that takes 2.2 s. That would be a false regression, so a timeout after a jump was made to end the run.

A first attempt to stage that with `pg_sleep` showed nothing, and nearly ruled the fault out. libfaketime gives a signal handler the real time while its process is in `epoll_wait`. A
query that keeps the processor busy showed it.

## The clients' own timeouts

That was the second excuse for a timeout, after a paused gateway, and the next outside check found a third case. With `statement_timeout` at 3 ms, a busy test server failed a write that production had finished, and 123 mismatches followed
([promise-check.md](promise-check.md), finding 17). The wrong idea was that a timeout in a replay is a result at all: production's never were.

A replay now runs without it, and both excuses are gone (2947e1e has them). Calling such a run `inconclusive` would have kept the knock-on mismatches. The price is that a statement which never ends holds the run.

## A resume before the first request

The coordinator saved an attempt and then had the gateways join it. After a kill in between, its successor saw an attempt that a gateway did not hold, which on PostgreSQL means
lost snapshots. On the store the save has to come first. A run that has only one attempt now saves it after the last gateway has joined, and before any request. So a successor finds it
whole, or starts afresh. `ReplayTest` kills the coordinator at every 250 µs of a start.
