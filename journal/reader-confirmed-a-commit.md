# The slot's reader confirmed a commit that no standby had

**Found by** a case after Patroni's strict mode, which sets `synchronous_standby_names` to `*` when the last standby goes.

**Cause.** That name matches every WAL sender. The reader reported what the recorders had as flushed, and gave the slot up only at its next look, a second later.

| Way | Result |
|---|---|
| Look at the setting before each report | A commit that already waits for a named standby is released if the reload falls between the look and the report. |
| Never report a flush, and move the slot with SQL | A slot that is being read cannot be advanced, so each step would decode the WAL twice. |
| Hide from `*` | The server exempts only cascading senders. |
| **Report only positions before which no commit can still wait** | Chosen. Whether the reader is a standby then changes nothing. |

**Fix.** `SettledPosition` notes, at each look, the statements in any database that have an ID and are not idle. The slot moves only up to what was stored before the oldest of them was first seen.
A report's written position is the same, since `remote_write` goes by that. Other reports name nothing as flushed, and the server counts no such sender.
While the setting is empty, the slot does not wait: a commit that was logged before the reload had reached every session needs no standby.

**Cost.** The slot moves up to a second later, and takes one more small query a second. With standbys named, a long writing statement holds it back until its end, which its restart point did already.
By reasoning, overlapping long statements can then hold up to three times their length of WAL. That was not measured. `*` still ends the slot, since a reader that counts even for microseconds can delay a real standby's answer.

**Tests.** `row-changes/slot-confirms-a-commit-that-no-standby-has`, and `SlotIT` for a commit that waits in this database or another.
