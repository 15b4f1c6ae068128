# Statements of idle and unfinished sessions were never checked

**Found by** an independent model-run test of verdicts, as a lead.

**How it showed.** A session prepared a statement and never ran it. It then left amid its transaction, had that open at the stop, or was idle for the whole capture. A change that broke the statement was `consistent`.

**Cause.** A gateway recorded such statements only at a transaction's end, and a session's earlier ones only at its first request.

**Fix.** It also records them as a session's records end. They are ordered ahead of the open transaction, which is rolled back anyway, since nothing after the last snapshot is replayed. An idle session is greeted after the start, if it has a statement that no session in its state has spoken for.

**Advisory locks.** The greeting of an idle session that may hold some would put other sessions' locks in doubt, so its statements at first stayed unchecked. They are now recorded under another ID, as a session with the same settings and no locks that leaves at once.

**Cost.** A replay connects those idle sessions too, which for a pool is about one for each of a gateway's loops.

**Tests.** `judging/unrun-statement-of-a-session-that-stalls` and `judging/unrun-statement-of-an-idle-lock-holder`.
