# The two good voters stopped for the odd one

**Found by** CI, now and then, in `store/old-disk-from-before-a-fresh-start`.

**How it showed.** A voter came back with a disk from before a fresh start. After that disk had been emptied, the store still had no sequencer.

**Cause.** A voter stops if a peer's log is of a later era that it does not know, and ends before an entry that it knows to be committed. That rule is
for a disk that went on in a backup's own era. It did not ask whether the peer's history came from that era at all. An unrelated log often has a higher era
and fewer entries, so a *good* voter stopped if it heard the odd one before that had stopped itself. Its last words told the operator to empty its folder.
The load only widened that race.

Nobody stopped if the third voter had voted in the new history and held no entry of it, since such a log fits both. The store then waited for ever.

**Fix.** The rule holds only if the peer knows the era of this voter's term. A voter also stops if one peer is of another history, and the other knows
that peer's era and not this voter's. The recorders have no such rule to get wrong.

**Cost.** None.

**Tests.** `HistoriesTest.onlyTheOddVoterStops`: 11 of its 12 runs failed before.

## A damaged voter stopped for one that lagged

Damage cut a voter's log back into an old era, and hid its list of eras. It still knew of a commit in the latest era, which a lagging peer lacked, and so took itself for undone.

A peer's log in the era of the voter's own term is now no sign of another history. The term can be damaged too, so a voter that has lost eras also holds against a peer only
those commits that are in its own log. `LossCheck` still has the full count, so no log that lacks a confirmed commit is elected.
Doing that for every voter would let a lagging disk of an undone history join. The test is `store/damaged-voter-is-taken-for-another-history`.
