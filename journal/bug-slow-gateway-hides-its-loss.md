# A resumed run did not say that its gateway was lost

**Found by** `PostgresLossFaultsIT`, once, in a full run on busy cores. The verdict was right.

**Cause.** A resume asks each test gateway what it holds, and waits a second. It takes a silent one to still have its sessions, and learns otherwise from the next heartbeat.
That path gave another reason, that the gateway "no longer holds" them. The log has no timings, so we infer that the gateway, just restarted, missed that second.

**Fix.** The reason names the loss on both paths. The test is unchanged.
