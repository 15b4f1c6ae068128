# When a restarted recorder may be believed

## The problem

A blob is confirmed on two of three recorders, so "absent" from two proves that it was never confirmed. That holds only
if neither has lost data, and a recorder on an old copy of its disk looks healthy from inside. Two demands pull apart:
never believe such a recorder, and keep working when one recorder is gone for good and another restarts.

## Options

| Rule for a restarted recorder | Old or empty disk | Third gone for good |
|---|---|---|
| Trust the disk | wrong answers: with this rule planted, 7 of 60 seeds and 3 exact tests fail | works |
| **Copy from both peers first** | safe | no listing and no write until the third is replaced |
| Copy from both, or from one after a silence | wrong when the silent one is the other holder: 3 exact tests fail | works |
| The same, unless a peer remembers a higher mark (our first choice) | safe, but for one case | works after about ten seconds |

No rule meets both demands. These two histories leave the same bytes on A and R:

1. All three lose power. B never returns.
2. A loses power. R and B confirm a blob. B is cut off, and R restarts on a disk from the moment that A stopped.

We first chose the marks: each recorder raised a durable counter, its peers remembered the highest, and a file counted
each folder's blobs. They narrow the case and cannot close it. It needs a fault on all three at once, and 1,000 seeds of
each fault test did not reach it, but history 2 written out as an exact test does: `get` called a confirmed blob absent.

Faults may cost time and never a right answer, so the rule is now the strict one, and the marks are gone (`Standing`,
last in commit 07953a5). The price is small. With one recorder lost and another restarted, an operator starts the lost one
with an empty folder, and the error and `status` say so. The fault generator no longer heals the other recorders when it
puts an old disk back.

## Acknowledgements from before a restart

R acknowledges, loses its disk, and catches up from peers that do not have the blob yet. Then B acknowledges, and the
writer has counted two with one copy. One cure is to send each recorder's view of the others' incarnations with every
acknowledgement, which needs care with delayed messages. We chose to ping both holders after the second acknowledgement:
one more round trip on a path that nobody waits for, and no state. Random faults did not find this bug when it was
planted (0 of 60 seeds). The exact test does.

## What tests and runs found

- The planner's fault test found that after a power loss, listings named recomputable blobs whose bodies were torn. The
  same cause made a second put of such a blob a no-op. They are now read once before they are listed or trusted.
- `capture verify` reported two copies on a healthy cluster. Verify left out any recorder that had lately seemed slow,
  and on a loaded machine a command's own stall can look like that. It now asks all three, and a late timer is not
  counted as a recorder's silence.
- A capture whose production store had been rebuilt could never be stopped or deleted, and blocked every later start.
  Found by reading. It now stops with a gap.

2,000 seeds of `VaultFaultTest` and 1,000 of each `CaptureFaultTest` case passed. Other planted bugs, with the seeds of
`VaultFaultTest` that caught them: a quorum of one, 35 of 60; no syncs, 55 of 60.
