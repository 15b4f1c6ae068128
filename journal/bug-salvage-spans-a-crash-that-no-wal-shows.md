# A salvage ran through a crash whose WAL had been recycled

**Found by** reading, as what [the fix for two crashes](bug-salvage-spans-the-first-of-two-crashes.md) left.

**How it showed.** Production crashed twice. The first time its gateway was paused, and the WAL was recycled. An emptied unlogged table then gave `regressions`.

**Cause.** The server shows only its last recovery, and the salvage took WAL that nobody had read to hold no other.

**Fix.** If the server has crashed and its WAL was read only in part, the salvage ends where proof of its uptime does. That is the last transaction in the part that was read, and then as far as sessions overlap, since a crash ends them all.

**Cost.** After one crash and a recycled WAL, a salvage of only short sessions can end much earlier than it did. Its `missing` says so.

**Left.** Sessions behind a pooler outlive a crash, so there the proof is wrong, and the salvage ends as late as before.

**Test.** `capture/salvage-spans-a-crash-that-no-wal-shows`.
