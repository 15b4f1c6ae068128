# Full recorders hung a stop

**Found by** an independent model-run test of capturing. It said that every node answers, and never ended.

**Cause.** Each block of the ordered stream was tried for ever.

**Fix.** A block is tried for 15 s. The stop then fails with the recorders' words, and can be run again.

**Cost.** A stop no longer waits out a longer absence of the recorders.

**Tests.** `capture/full-recorders-hang-a-stop`.
