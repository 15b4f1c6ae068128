# A client's first large object failed the stop

**Found by** an independent model-run test of capturing. The capture kept recording, and every stop failed.

**Cause.** The stop digested large objects that its user may not read. Only a start checked that.

**Fix.** The stop leaves them out of the final state, as it does a table that it cannot read.

**Cost.** None.

**Tests.** `capture/first-large-object-fails-the-stop`.
