# What `status` said of a recording on PostgreSQL

| It | Cause | Fix |
|---|---|---|
| counted no requests | The capture's own streams are written only at the stop. | It adds up the raw streams' notes. That alone still gave 0, since every raw record was of the auxiliary kind, which notes leave out. Statements no longer are. |
| hid the loss of row changes | Only the stop asked the slot's gateway. | It asks too. A note on the recorders would miss a gateway that was killed. Silence is not taken for a loss. |
| called an added gateway's writes gaps | Each gateway knew only the peers of its own start. | A capture's start gives all of them the present list (`GatewayPeers`). |

The stale list also kept vetoes, exposed passwords and drawn values from an added gateway, so the proxy shares the new one. Reading `cluster.toml` again
would not do, since each machine has its own copy. Cancels still miss an added gateway until a capture has started.

`status`, `capture show` and `capture list` now all use `CaptureSource.soFar`.

**Tests.** In `capture/`: `recording-counts-no-requests`, `status-hides-lost-row-changes` and `added-gateway-makes-status-invent-gaps`.
