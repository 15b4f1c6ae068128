# `capture show` left out a drained gateway's last requests

**Found by** CI: `capture/salvage-ends-at-a-restart` waited in vain for its 60 requests, in two full runs. About 50 repeats beside them passed.

**How it showed.** While a capture recorded, its count lacked what a gateway had served just ahead of its drain. The stopped capture was whole.

**Cause.** The count came from each stream's latest note, and a stream that is sealing writes none. That this is what failed in those runs is inferred, since they kept no logs.

**Wrong guesses.** A stray kill from another test, and a join that gave up on a busy machine.

**Fix.** A sealed stream is counted from its seal.

**Test.** `capture/drained-gateways-last-requests-are-counted`.
