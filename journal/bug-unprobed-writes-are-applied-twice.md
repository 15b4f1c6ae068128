# Unprobed writes were replayed twice

**Found by** an independent model-run test of the gateway. A replay ran a statement, and also applied its rows as a write that had bypassed the gateways.

**Cause.** No probe had seen the transaction's ID.

| Statement | Why it had no probe | Fix |
|---|---|---|
| `FETCH` or `MOVE` over a function that writes | It counted as a session command. | A probe follows it, once its transaction has had one. |
| A cursor `WITH HOLD` | Its query runs in the commit. | If it may reach a volatile routine, a probe gives the transaction its ID. |
| `'it\'s $5'` with strings that are not standard | It seemed to have a parameter, and so to be bound to fail. | Text with a backslash is probed under such settings. |

**Cost.** One probe for each `FETCH`, in the same round trip.

**Left.** A later model-run test found that a held cursor over a function or view that is newer than the start still gets no ID.

**Tests.** `proxy/cursors-writes-are-applied-twice`, `proxy/held-cursors-writes-are-applied-twice` and `proxy/escaped-quote-makes-a-write-apply-twice`.
