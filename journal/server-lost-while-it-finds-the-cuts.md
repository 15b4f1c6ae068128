# A test server is lost while it finds the cuts

**How it showed.** A sliced run had two PostgreSQL servers. If the first crashed while it found the cuts, the run was inconclusive. If it stood still, so did the run.

**Cause.** `CutSearch` was written for the store, whose gate is in the sequencer. On PostgreSQL the gateway answers whatever the server does, and a broken connection is an ordinary failure.

**Fix.** A search that fails moves to another database, up to three, as a slice does. While a server searches, it is asked each second for a login, and after five silent seconds another
begins too. The first result counts. A database gets no slice until its own search has ended, since both work on its newest restore.

**Not chosen.**
- Telling a crash from a failed check by the error: a full disk or a killed backend is also one server's fault. The price is that row changes which really fail their check are now read up to three times.
- A timeout: a search can take hours.
- Searching on all at once: the losers would still be busy when the slices could begin.
- Logging in throughout the run: that takes a connection that the replay may need, and slices are already raced when they stall.

**Tests.** `slices/lost-first-server-ends-a-sliced-run` and `frozen-first-server-hangs-a-sliced-run`.
