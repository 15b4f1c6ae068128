# Statements of under 64 KiB filled a gateway

Found by an independent model-run test of the store. 600 sessions each sent a list of 10,000 keys while the store was paused, and a gateway of 512 MiB ran out of heap.

**Cause.** Only messages that arrived in parts were counted, and those have over 64 KiB.

**Fix.** Every message of over 16 KiB is counted, with its tokens, until it is answered. Smaller ones are not, since a transaction under 16 KiB must not get 53200.

**Cost.** Such a statement is copied twice and read once more.

**Test.** `store-sql/waiting-lists-of-keys-fill-a-gateway`.
