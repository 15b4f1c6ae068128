# `up` exited 0 beside a node that kept dying

**Found by** an independent model-run test of disk faults, once, with two store nodes on a full disk.

**Cause.** A node that died after it had answered was started once more, and nothing looked at it after that.

**Fix.** `up` ends by checking that each node that it is to start has a process, and otherwise exits 4 with that node's last words. One that dies later is still not its concern.

**Test.** `operations/up-succeeds-beside-a-node-that-keeps-dying`. It kills the node, and the full disk itself was not tried again.
