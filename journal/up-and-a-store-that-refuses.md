# Two ways in which `up` misled

**Found by** an independent model-run test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| With two voters' folders lost, the store refused to serve, and `up` exited 0. | `up` waited only for each node to answer. | It also waits until the voters and recorders that it started have joined their peers, and fails if one stops or refuses. It waits up to 30 s if all the peers answer on this machine, and otherwise 1 s. |
| `up --control` made a `cluster.toml` with a byte order mark unreadable. | The new key went before the mark. | A rewrite drops the mark. |

**Cost.** `up` takes as long as the first election.

**Tests.** `operations/up-succeeds-on-a-store-that-refuses` and `up-breaks-a-file-with-a-byte-order-mark`.
