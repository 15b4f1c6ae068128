# A cut inside a pin

## Problem

`events/two-phase-commit-under-load` failed once in a full run: on an unchanged server the whole replay was `consistent`, and three slices gave 70 mismatches and other rows.
The case tries two cuts of a capture. With 30 and then 29 slices, the first capture that was tried failed both times, with 6 mismatches.

A pin keeps cuts from between two places in the order. One runs from a prepared transaction's first place to its second phase, unless that is its session's next step.
A cut inside it skips the transaction and runs its `COMMIT PREPARED`, which finds nothing.

## Two causes

| Cause | Case |
|---|---|
| A statement that waited for a lock sits where it ended, and the place where it began stays empty. The index turned places into IDs as if none that it was asked about could be empty. For the nth empty place it was 2n − 1 too high, so the pin began after its own end. | `slices/cut-parts-the-phases-of-a-commit` |
| A cut moved back to its pin's first place, which may be the last place of another pin. A chain of `currval` and `nextval` makes such pins. This one was found by reading, and gave 5 mismatches. | `slices/cut-moves-back-to-a-forbidden-place` |

## Options

| Option | |
|---|---|
| Pin from the transaction's first step, and merge touching pins as they are written | Not built. Stored captures would keep their wrong cuts, and the next caller with an empty place would meet the same fault. |
| **Mend both where the index is read** | The ordering pass already had a right conversion, so both now share `RequestIds`. `pinAt` follows touching pins back. No stored byte changes. |

## What else two-phase commit broke

These were found by reading all that a prepared transaction meets in a slice. Each made a run on an unchanged server `inconclusive`.

| Fault | Fix | Case |
|---|---|---|
| Slices that run at once share the server's `max_prepared_transactions`. The load above needed a second try, and the case gave up after 7. | The capture notes how many it has at once, and `--slices auto` counts them as it counts connections. | `slices/slices-share-the-slots-for-two-phase-commit` |
| A lost attempt's prepared transactions kept their slots, since its database stays to be compared. | An attempt first rolls back those of the older restores. | `events/lost-attempt-leaves-prepared-transactions` |
| An update of a table with no replica identity was no obstacle if another session committed it. | The obstacle is noted with the first phase, which has the statements. | `slices/prepared-update-of-a-keyless-table` |

## Afterwards

All of these were `consistent` on an unchanged server.

| Load | Captures | Slices asked for |
|---|---|---|
| Two-phase commit | 4 | 40, and 60 three times |
| Direct jobs, after [their own fix](waiter-came-before-a-direct-job.md) | 3 | 23 each |
| Row versions, calls that commit and large objects | 1 each | 30, 20 and 8 |
| That of `SlicesIT` | 1 | 23, 24 and 25 |

## Wrong guesses

- The verdict had "Applied as rows" twice, which looked like a commit that was applied twice. Each slice's reason has that sentence about the whole capture. A reason that another contains is now left out.
- The first small case passed without the fix. It had one empty place, so its pin began only one request late.
