# Starting beside long transactions

## The problem

A start needed a moment with no open transaction, and made one with a pause of under a second. Two reports of 4 s that overlap never allow that, so the start failed after its
minute. Logical decoding can apply an open writer as rows, but many servers do not have it on.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Hold new transactions until the long ones end | Clients would wait as long as a report takes. |
| Pass over transactions that have no ID yet | One may write later, and the capture then has a gap, hours after a start that looked good. It does nothing for batch writers. |
| Keep each open transaction's records in the gateway, and add them at the start | A long `COPY` or a million statements would need a bound, and then a wait again. |
| Record first, and never pause | A busy server always has short writers open, so every capture would begin with doubts. |
| **Record first only if no lull comes, and still pause for the short ones** | Chosen. A workload with lulls gets the same capture as before. |

## How it works

After a second without a lull, gateways record each new transaction into the capture's own stream. Once the older ones have ended, the usual pause drains the short ones, and the long ones stay open
across the snapshot. The stop drops what the snapshot sees, and open readers, and moves each open writer to the window's first moment.

- **Session state.** Dropped transactions may have run `SET` or `PREPARE`. So an early session is greeted afresh whenever its state may have changed, which the survey already tracks.
- **Two IDs.** A session goes on under a new greeting after its open transaction. Under one ID, its second connect could be ordered before its first commit, which waits for a snapshot to show it. So the early part has an ID of its own.
- **Which statements are exact.** One whose snapshot is no older than the base, and a write that locked all that it read: nobody can have changed those rows. I also considered clearing a read
  if no recorded commit had changed its tables since. That is unsound, because writes past the gateways are not looked for before the snapshot.
- **Notifiers.** A transaction that only notifies gets its ID as it commits, where no probe sees it. At first it was dropped as a reader, although listeners heard it. Now it is kept if its text, or code that it reaches, may notify.
- **The pause** waits for a recorded reader only while it is under 100 ms old, and for a writer under 750 ms. Waiting alike for both would have made each pause as long as its limit.

## Seen

Beside pgbench at 400 transactions a second, on a loaded machine, two starts each:

| Always open | Start took | Requests in doubt | Replay |
|---|---|---|---|
| Two reports of 3 s | 5 and 6 s | 0 of about 14,500 | `consistent` |
| Those, and two writers of 3 s | 17 and 18 s, of which 15 s wait for a moment with no writer | 2 of about 15,000, the writers' `pg_sleep` | `consistent` |

## Left open

- A transaction that began before the command and outlasts `--wait` still fails the start.
- A session that is never between two transactions, as with `COMMIT AND CHAIN`, counts as such a transaction.
