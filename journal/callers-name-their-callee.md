# Nodes that disagree on who the nodes are

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A voter was replaced at another address, and the old one came back while the nodes were being restarted: two pairs each
elected a sequencer. A fourth store node in one node's `cluster.toml` made reads miss rows. Two host names for one recorder made one disk count as two.

**Cause.** A caller believed whoever answered at the address in its own file.

**Fix.** A caller that counts answers or places rows names its `Callee` in each connection's first message, and any other node is unreachable to it.
A shard's or sequencer's identity is its name, its number and the number of store nodes. Between voters it also has all three addresses, so a
moved voter counts only once all three have the new file. The same rule covers two host names for one voter. A recorder's identity is its name. Recorders compare all
three addresses when they meet, so a moved one catches up only once both others have the new file, and the old one then stops.
A store node with a log refuses to start as a mere shard. `up` and `status` say what is in the way.

**Not chosen.** The name in the handshake: `status` and `down` must still reach older builds. Addresses in what clients name: moving a
recorder would then end a capture, because gateways cannot restart in one.

**Cost.** One small message for each connection. While the voters are restarted with a moved one, the store waits until the last has the new file.

**Tests.** `operations/moved-voter-splits-the-store`, `added-store-node-hides-rows` and `one-recorder-counts-as-two`. A script that gave one voter two host names
showed no loss on release 4776682 either, so it was not kept.
