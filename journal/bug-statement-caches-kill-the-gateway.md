# Drivers' statement caches killed a gateway

**Found by** an independent model-run test of the gateway. 160 sessions with the same 512 statements filled a heap of 512 MiB.

**Cause.** Each session kept its own copy of each text and description, with no limit.

**Fix.** A gateway holds each once, and charges it to its budget. Past a third of the heap, sessions forget their new statements. Those still work, and running one in a capture is a gap that says why.

**Cost.** A hash and a lock for each named Parse and Describe.

**Tests.** `proxy/statement-caches-kill-the-gateway`, scaled down, and `KeptStatementsTest`.
