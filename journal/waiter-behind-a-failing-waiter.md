# A failure met the lock of its own waiter

**Found by** [the outside check](promise-check.md#twelve-jobs-on-the-code-of-d1bec2d2), once, in a salvaged capture.

**How it showed.** An `UPDATE` got 40001 in production and 55P03 in the replay, and was undecidable.

**Cause.** The first guess was the salvage. But the same two errors can be staged with no fault, from that job's statements. An update locks an order, and its trigger waits for a counter. A second update then waits for that order.
The counter's commit fails the first, which lets the second go. The order frees a failure's locks where it began and where it is rolled back. The second ran wholly between those, so it seemed not to have waited, and sat where it began.
It thus held the order when the first was tried behind the commit.

The check's own capture was not traced. [The order of rows](release-sweeps.md#seeds-and-cases) can also make a failure meet a lock, and that is still open.

**Fix.** When a failure is tried, each running statement that needs one of its locks is noted. That one sits where it ended, if no commit has changed what it read by then.

To count it as having waited would be simpler, and was not built. A failure's locks are known only from its text, and are often whole tables. Writes that never waited would then move past commits that they did not see, and become races.

**Cost.** In four saved inputs of 1,599 to 3,275 steps, the counts of doubts and races stayed the same. One longest path grew from 901 steps to 902.

**Left.** A waiter that such a commit did overtake stays where it began, so the failure can still be undecidable.

**Test.** `ordering/waiter-behind-a-failing-waiter`, with a recorded commit and a bypassing one. Both were undecidable.
