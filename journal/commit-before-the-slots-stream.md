# Row changes lacked a commit that waited for a standby

**Found by** a model's reading of `postgres-row-changes.md` in this folder, and then reproduced.

**Cause.** A commit can be logged before the slot's stream begins, and be invisible to the first snapshot. It is then in neither the base nor the
stream. The stop took a stray that had written rows and had no row changes for an upsert that lost its race, and so made no gap.

**Fix.** Once the stream has begun, the slot waits until each transaction that has an ID has ended, gone idle or begun another statement.

**Cost.** A start waits for the writing statements of that moment, within the 20 s that it gives the slot. A user who cannot see others' states waits for their transactions.

**Test.** `row-changes/commit-waits-for-a-standby-at-the-start`.
