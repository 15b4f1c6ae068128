# A salvage with row changes loses the last moments before a failover

It is open. A fix was written, but there was no time to repeat its fault tests, so it is not merged.

**Cause.** Such a salvage ends 50 ms before the last stored commit, since clocks cannot tell what a request near that commit saw.

**The fix that was tried.** Snapshots can tell. From the last one before that time, the salvage goes on while each request commits and sees only IDs that are among the stored commits. It stops 50 ms before the first that does not, or that failed.
It kept all requests in the test below, and stopped before a commit whose rows were lost in another. Seven other tests of salvages passed. Each ran once.

**Test.** `capture/salvage-ends-at-a-failover`, expected to fail. It asks for over 100 requests, but all of them are exactly 100, so a fix must correct that too.
