# A pooler's reload just behind an answer lost reads

**Found by** reading an earlier fix. A session of another database is asked where it is ahead of its transactions. If a reload came between an answer and a read, and the session then stayed idle, nothing asked again.

**Fix.** As a recording ends, the gateway logs in under each such name with the URL's user, and asks where it leads. If that is the captured database, there is a gap since the first request that no answer vouches for.

**Not taken:** asking the idle session. A busy pooler queues that question, and may end the session for the wait.

**Cost.** One login for each such name and gateway. A seal waits up to 5 s for it.

**Left.** A name counts as unmoved if that login fails or gets no answer in time. Otherwise every database that is closed to the URL's user would make a gap.

**Test.** `proxy/poolers-name-is-repointed-behind-an-answer`.
