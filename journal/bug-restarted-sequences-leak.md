# The store kept a counter for each sequence that was gone

**Found by** an earlier model-run test of the store's memory. It was a known issue.

**How it showed.** 3,000 times `TRUNCATE … RESTART IDENTITY` left 3,000 entries on each voter, and in each checkpoint and base.

**Cause.** Each restart takes a new counter, and nothing removed the old one.

**Fix.** `Counters` notes each commit to the catalog, and forgets that name's earlier counters once no snapshot sees them. A dropped table's row IDs go too.
Removing one in the commit itself would be wrong: an open transaction still draws from it, and would get its values again from 1. So would one whose snapshot was given up, and that now gets 72000.

**Left.** The counter of a creation that was rolled back stays until its name is next committed. So do those from earlier releases, and those that awaited removal at the checkpoint from which a voter starts.

**Tests.** `store/restarted-sequences-leak`, `ForgottenCountersTest`.
