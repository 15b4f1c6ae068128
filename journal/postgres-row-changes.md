# Recording row changes

## The problem

Statements alone cannot say what a write past the gateways did, or what `random()` gave. The first made a capture useless, and the second
tainted everything downstream: 28% of pg-boss's requests were undecidable. The server's logical decoding knows both. But a replication slot is
the classic way to fill a production disk.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Plugin | `test_decoding`, which needs no DDL | `pgoutput` needs a publication. In a prototype, one `FOR ALL TABLES` made `UPDATE` fail on tables with no key. |
| Slot | Temporary, and never resumed | A lasting one survives a lost gateway, and so can be forgotten. Resuming also needs the server to wait for the recorders. Losing the changes costs only exactness. |
| Transport | The streaming protocol | Polling `pg_logical_slot_get_changes` decodes again from the slot's restart position on every call, which is up to 15 s of log. |
| Client | The gateway's own wire, on a loop of its own | The JDBC driver allocates whatever a message's length says, and nodes exit when out of memory. One 1 GB value would have cut production's clients off. |
| Stored form | The plugin's lines, compressed | Parsing in the gateway costs production's machine time, and most lines are never read. The price is that the parser must keep reading that text. |
| End marker | The log position after the last snapshot | `pg_logical_emit_message` would show up in the user's other subscribers. |
| Cuts | By transaction ID | In a prototype with 32 clients, 12.6% of snapshots matched no prefix of the log. `SlotIT` builds the state under each of its snapshots, beside six writers. |

## What the stream does not prove

A commit can be in the log before the slot's start and still be invisible to the first snapshot, if it waits for a synchronous standby just then. It is
then missing from the stream. So nothing concludes from a transaction's absence that it changed no rows: it is handled as without row changes.
Checking the stream against the physical log was dropped, since an `ON CONFLICT` that loses its race writes to that log and decodes to nothing.

## Writes past the gateways

Such a commit is found in the ordering pass: an ID that a snapshot sees, that no recorded commit has, and that the stream does have. It becomes a transaction
of one more session, with the stamps of its rows, so the rules for waits, races and failures apply to it unchanged. Its commit's time in the log comes
before it freed its locks, which is what the timeline needs.

- **Stamping a synthetic `UPDATE`** with the statement analysis would have been less code. But that follows triggers, which do not run, and
  would have put the step in doubt for their clocks.
- **The stream has whole rows, not the columns that changed.** Applying one overwrites whatever a regression had left in the other columns, and the run
  would pass. Shipping each row's previous version in the step needs the last version of every key in the stop's memory. So the test server keeps
  what each update found, and the verdict compares that in one more pass over the stream.
- **Generated values came from the rows at the capture's end,** on the proof that no captured statement had altered them. A stray breaks that proof. They
  now come from the stream, and a probe's log position says which statement inserted which rows.
- **A stray's locks are invisible** until its commit. That matters only to a `SKIP LOCKED` that was thought to be alone on its table, which gives a doubt.
  One that only locks, or rolls back, has no row changes, and gave a false mismatch. Its lock does take an ID, so any ID that no gateway saw, and that may have been open
  during such a statement, now gives the capture a doubt. The statement's snapshot is not enough, since it omits IDs from `xmax` on: the next recorded ID bounds them.
  That is known only after the request has been written, which is why the doubt is the capture's and not the request's. One clean replay clears it.
  Two false mismatches were left, and both were reproduced. A locker that outlasts the capture can lie beyond the last snapshot's `xmax` too, so the stop
  asks for that ID's `age`, which counts the later ones without taking one. And a routine that catches its own `NOWAIT` error answers by other sessions' locks. It is
  always in doubt, even for a lone client, because most table locks take no ID.
  `WHEN OTHERS` under a session's own `lock_timeout` gave a third. Doubting all such code would cost every application with a default timeout, so only a call that lasted as long as the session's shortest timeout is in doubt.

`status` cannot wait for the ordering pass. So gateways keep a bit for each ID that they recorded, and whoever reads the log or the stream asks them about
the commits that would be gaps. Reading the whole trail in `status` would have been simpler, and would take minutes late in a large capture.

## Mending

The first design was the prototype's: run the statement, always roll it back, and apply production's rows. Going through today's verdicts showed four ways
in which that makes them worse.

| Case | Always rolling back would | What is done |
|---|---|---|
| A doubtful write happens to come out the same. | turn a `consistent` run into an `inconclusive` one | Compare first. Production's rows must be there, written by this transaction, and the server's counts of written rows must agree. |
| `SET cents = price(kg)` on a table whose audit trigger reads the clock | overwrite a changed price, which was a regression before | Only the cells that would have been tainted are open. A difference in any other is a mismatch of that very statement. |
| A changed trigger also writes to another table. | erase that | If the same rows were written, the open values are replaced in place, and the rest stays. |
| An earlier regression is in another column of the row. | erase that | Only the columns that the statement may write are applied, and what they held is compared. |

A statement's changes are told from the rest of its transaction's by the log's position after each statement. Telling them apart by table needed no probe, but
fails on the commonest case: a claim and its "done" update the same table in one transaction.

Locks matter as much as rows. A `SELECT … FOR UPDATE SKIP LOCKED` has no changes to mend, but if it keeps the wrong row locked, another session's mend waits for it.
The same goes for a claim whose transaction rolls back. Both are undone if their result differs.

## Rows that differ at the end

Production's final rows are not stored, and the base is only a dump. But a row that neither side wrote cannot differ. The stream has production's written rows, and
`xmin` tells the replay's, so those two sets are compared. That misses a row that only the replay deleted, which only a second restore of the base could name.

## What running it showed

The application scripts, `RandomWorkloadIT`, `RacesIT` and `HardCasesIT` were run once with `wal_level = logical`. Nine expectations failed. Seven describe taints or gaps that
row changes remove. Two were faults:

- A SQL-level `EXECUTE` is analysed on a copy of its record, which lacked the log's positions. Its changes looked empty, so mending undid its row: a false regression.
- A new `NOT NULL` rejected a statement, and then production's row too. Any failure to apply counted as a doubt, which turned a regression into `inconclusive`. A constraint
  would have stopped the real writer as well, so it no longer does.

A pgbench job queue in the style of pg-boss, with eight clients, a direct producer and an archiver, gave 12,907 requests. 1,562 were undecidable: all 1,519 inserts that call
`gen_random_uuid()`, and 43 of 1,405 `SKIP LOCKED` claims. No other request was, the final state was equal, and a changed price gave 1,405 mismatches. pg-boss itself was not run.
Flat out, that replay took 14 s for 5 s of production, on an overloaded machine. It was not profiled.

Setting `session_replication_role` empties the session's plan cache. It is now set only if a table has triggers or rules. 1,000 mends from one session took
1.5 and 1.8 s without the switch, and 2.8 and 2.9 s with it. The job queue's time did not change.
