# One order for a PostgreSQL capture

## The problem

The store hands out timestamps, and PostgreSQL does not. A commit's place is known only from other sessions' later
snapshots, on any gateway. Row locks add a second order that the edge rule knows nothing of: a replay that lets a statement
take a lock early blocks the transaction that the graph is waiting for.

## Order at the stop, not in the gateways

Gateways write raw streams, and `capture stop` merges them. Stamping in the gateways would need them to exchange snapshots,
and still could not know a transaction's footprint, its failure, or which commits raced with it. The pass streams: each raw
record carries its gateway's horizon, the start of its oldest open transaction, and everything before all horizons is final.
This was decided on paper. No online variant was built. [postgres-stop-speed.md](postgres-stop-speed.md) has what the pass costs.

One clock serves all gateways: the server's. Each gateway keeps a lower bound on it from its probes, so COMMIT, ROLLBACK and
SAVEPOINT need no probe, and could not have one in a failed transaction. An event that frees locks may be dated early, and
one that took locks late, and both errors are safe.

## READ COMMITTED reads

Options, as measured before this project and not repeated here: trying each candidate snapshot at replay gave 6 false mismatches in
430,462 reads, and holding commits back cut throughput from 71,600 to 5,000 requests/s. Binding again until the probes on both
sides agree gave none, so the proxy does that, and restates simple queries as extended messages to get at their Bind.
Wrapping autocommit reads in REPEATABLE READ would save a round trip, but changes what a function that writes does.

## Matched or undecidable

The first plan was to mark every request that might differ as undecidable. pgbench's own catalog query would then have made
each of its runs inconclusive, and so would the 927 of 7,301 requests that raced in one random workload. Such a request is now run and compared, and is undecidable
only if it differs: in that workload, 0 to 3 requests a run.

## Bugs that tests found

- **Guessed sequence values.** Twenty sessions inserted three rows each with serial keys. Where their draws interleaved, the
  pass marked the column as tainted but still guessed a run of values. The guesses collided with other sessions' keys, and
  inserts that were not in doubt failed with 23505. Unknown values now come from a spare range, and interleaved ones are
  read from the surviving rows by `xmin`.
- **A duplicate key waits for any writer.** In the random workload, `UPDATE a SET tag = 17` failed with 23505 in production
  and hit the lock timeout in the replay. The unique check had waited for a transaction that updated another column of the
  duplicate's row, which no stamp covered. A failed or skipping write to a unique column now depends on its whole table.
- **Rows lie in another order.** A multi-row UPDATE failed with 40001 on its first row in production, and met a locked row
  first in the replay. A failed statement that needs several rows is now only tried if others hold locks on them.
- **COPY hung under recording.** The server ignores Flush during COPY FROM, so the tag stayed in its buffer.
- **A stop that was killed could not be repeated**, found by reading: its half-written stream counted as a gateway's.

- **Advisory locks.** Each `pg_advisory_unlock` counted as having waited, so it went where it ended, after the session that it
  had woken. Eight clients on one lock gave 46 lock timeouts. An unlock now needs nothing, and sits where it began.
- **A statement that outlasts the stop.** Its transaction had no last record, so it was scheduled only after all streams had ended, when
  another gateway's snapshots had passed it. The capture got a false gap. Each stream now ends its own sessions.
- **A failure dated too early.** No probe can follow an error, so its end is a gateway's lower bound, and can come before the commit
  that it waited for. This was seen while one gateway's loops had separate clocks, and is possible between gateways. A failure whose
  lock another transaction still holds at its end is now tried, and is undecidable if it differs.
- **Probes that broke clients.** PostgreSQL 18 treats a pipeline as a transaction block, so a procedure's COMMIT failed behind
  a probe. A function that calls `setval(…, false)` reads the sequence's block as a draw does, and `currval` then failed.
  Statements that may do either now go without that probe.

After the first three, 25 runs of the random workload, of about 7,300 requests each, from 15 to 18 on a busy shared machine, gave no
mismatch.

## A stop that is run again

Killing `capture stop` in its ordering pass and running it again gave a complete capture, but the replay was
`inconclusive`: 16,000 of 16,008 reads were undecidable. The first stop's snapshot had died with it, so eight
`gen_random_uuid()` defaults could not be looked up, and they tainted their table.

A repeated stop now reads the live tables, if the server and its relations are the same, and keeps only rows whose writer
is older than every transaction that was open at the end. Those are as the lost snapshot saw them. Look-ups that need all
the rows to be right (by transaction, or by a composite key's position) stay off. The same test then compared all 16,008.
Saving the rows before ordering would also cover rows that change in between, but was not built: it needs a pass over
every table with a generated default, and a kill during that pass loses them all the same.

## What it costs

`bench/postgres` ran first on 32 cores shared with other work (load average 55 to 95), and then at eb4d7f6 on an idle machine of the
same size. [The manual](../docs/reference/postgres-speed.md) has the method and the idle ranges.

| Statements a second: pgreplay, Reprise | Shared, range of two | Idle, median of three |
|---|---|---|
| Read-only | 15,600 to 17,800, 29,800 to 35,600 | 31,760, 55,066 |
| Half writes, on 100,000 rows | 12,100 to 12,200, 26,400 to 36,000 | 24,715, 45,641 |
| Half writes, on 20 rows | 10,100 to 12,000, 9,900 to 10,600 | 22,761, 20,496 |
| Wrong reads on 20 rows | 54.5%, none | 69%, none |

**Twice pgreplay's speed is missed**, at 1.7 and 1.8 times. The shared machine had suggested that it was met. Reprise's runs last
only 4 to 6 s, and its slowest read-only round made 40,571 a second. [Batches](postgres-replay-speed.md) later met it.

| Transactions a second | `select-only`: shared, idle | `tpcb-like`: shared, idle |
|---|---|---|
| Direct | 147,300, 143,318 | 11,000, 11,792 |
| PgBouncer | 19,500, 32,734 | 3,900, 4,518 |
| Gateway | 23,200, 30,610 | 4,200, 3,948 |
| Gateway, recording | 8,300, 14,460 | 2,900, 2,982 |

The gateway's lead over PgBouncer did not last either: on the idle machine it is 6 to 13% behind. Recording takes 53% and 24% off
its throughput, and raises its p99 from 1.6 to 3.7 ms and from 16.8 to 19.9 ms. [postgres-gateway-speed.md](postgres-gateway-speed.md) has what was done about that.
