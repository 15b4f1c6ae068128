# A withheld probe followed the client's Sync

**Found by** a tester. A write with a row limit, a Flush and a Sync, sent together outside a block, left a transaction open on production. The client's next `BEGIN ISOLATION LEVEL` failed, and its next write stored an old `now()`. In a block, the capture got a gap.

**Cause.** After the Flush, the probe waited for the Execute's reply. The Sync did not.

**Fix.** A Sync waits at the gateway while a probe is withheld.

**Cost.** One round trip for that sequence of messages.

**Test.** `proxy/flush-behind-a-row-limit`.
