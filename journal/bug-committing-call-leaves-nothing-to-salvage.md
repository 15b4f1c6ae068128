# A committing call left nothing to salvage

**Found by** an independent model-run test of the operator's tools, without row changes.

**Cause.** A salvage dated a write past the gateways only by its transaction's ID, and no probe shows those of such a call.

**Fix.** It ends where the first such call began.

**Test.** `capture/committing-call-leaves-nothing-to-salvage`.
