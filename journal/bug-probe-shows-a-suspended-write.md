# A probe showed a suspended portal's write to the next statement

**Found by** an independent model-run test of the gateway. A pipeline that ran an `UPDATE ... RETURNING` three times with a row limit changed its row three times, and twice directly.

**Cause.** The server begins no new command behind a suspended portal. It does at any Parse and at the end of any other portal, so each probe began one.

**Fix.** Ahead of an Execute with a row limit, the gateway parses the probes that it may need. Until the client begins a command, those run with a row limit too, and so never end.

**Cost.** Such a statement's probe asks for all its parts.

[A later fix](bug-probes-behind-a-suspended-write.md) covers code that may deallocate.

**Test.** `proxy/write-behind-a-suspended-write-changes-more`.
