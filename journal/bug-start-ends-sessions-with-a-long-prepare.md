# A start ended sessions that had sent a long PREPARE script

**Found by** an independent model-run test of the gateway. All ten sessions of a pool were cut off.

**Cause.** The script is a name in the JSON of the session's state, and Jackson refuses names of over 50,000 characters.

**Fix.** Reprise's JSON has no limit on names or strings. Scripts of over 16 MiB in all would fill the heap, so they are not fetched, and count as state that cannot be copied.

**Cost.** None.

**Tests.** `proxy/start-ends-sessions-with-a-long-prepare`, `proxy/start-reads-a-huge-prepare`.
