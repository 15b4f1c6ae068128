# A moved recorder that started first halted

Suspected in a model-run review of the recorders, and then reproduced. The manual says that it waits until the others have the new `cluster.toml`.

**Cause.** A recorder stopped when it fitted neither peer, whether their histories differed or only their lists of recorders.

**Fix.** One that has not served yet waits while a peer's list differs. It answers no read or write meanwhile. One that has served still stops, since it may be the process at the old address.

**Cost.** None.

**Test.** `operations/moved-recorder-starts-first`.
