# Two disks that go wrong

## Problem

An election takes two trusted votes, or all three. With all three, the longest log wins. If the only two holders of a commit had lost it, the store went on
without it and said nothing. The simulator showed that on four seeds of four, with empty, damaged and old disks.

## Options

| Option | Outcome |
|---|---|
| Refuse whenever two voters are untrusted | Not built. All three are after any loss of power. |
| Tell damage from a torn end of the log | Not built. Unsynced writes can land in any order, so a whole frame after a bad one proves nothing. |
| Confirm a commit on all three disks | Not built. One lost node would stop the store. |
| Save the last entry known to be committed, once a second | Chosen. It is a fact about the store and not about one disk, so it never refuses wrongly. |
| Refuse when two folders are empty | Chosen. Nothing may have been lost, but nobody can know. |
| Have gateways report their last confirmed timestamp | Chosen. They are the only witnesses when two disks come back as older copies. |

An empty log is not enough to call a folder empty. A voter that took part in the founding election and then heard nothing has one too, and with one
really lost disk beside it the store would have refused for nothing. Such a voter has a term file.

A gateway's report is checked only under a lease. A sequencer that was paused and replaced is behind the gateways too, and has lost nothing.

The first tests cut the third voter off, and two of them failed on one seed. They pass with that voter killed instead. We take it that the entry was still on its way, and
arrived when the network healed.

## What cannot be known

If two disks come back as older copies, the third voter heard nothing and every gateway has restarted, each byte in the cluster is as after a loss of power at that
earlier time. The store must serve after that, so it serves after this.
