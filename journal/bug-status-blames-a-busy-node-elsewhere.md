# `status` called a busy node on another machine unresponsive

**Found by** reading, as what [the fix for local nodes](status-blamed-every-node.md) left.

**Cause.** Such a node got 2 s, so that a lost machine would not hold `status` up.

**Fix.** A busy node's machine still takes a connection, and a lost one does not. If it does, the node gets 15 s, like a local one.

**Cost.** A node that is paused or hangs on another machine holds `status` for 15 s.

**Test.** `operations/status-blames-a-busy-node-elsewhere`.
