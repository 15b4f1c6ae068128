# A start ended sessions that had sent a long PREPARE script

**Found by** an independent model-run test of the gateway. All ten sessions of a pool were cut off.

**Cause.** The script is a name in the JSON of the session's state, and Jackson refuses names of over 50,000 characters.

**Fix.** Reprise's JSON has no limit on names or strings.

**Cost.** None.

**Tests.** `proxy/start-ends-sessions-with-a-long-prepare`.
