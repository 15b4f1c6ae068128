# `capture verify` skipped row changes from a replay

**Found by** following up a lead from a model-run reading of the code.

**How it showed.** A capture got its row changes from a replay, and `capture verify` checked as many parts as before.

**Cause.** It looked only in the capture's own folder, and they are in `changes-RUN`.

**Fix.** It also verifies the list and the blocks that slices use.

**Test.** `StoredCaptureIT`, with format 1.
