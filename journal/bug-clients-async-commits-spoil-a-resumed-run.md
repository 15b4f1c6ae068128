# A client's asynchronous commits spoilt a resumed run

**Found by** an independent model-run check of the promises, under power loss.

**How it showed.** A client had `SET synchronous_commit = off`, and the test server lost its last commits. The run went on and matched, but ended as `inconclusive` with a claim of wrong rows.

**Cause.** The comparison of the lost database knew only `--async-commit` and its own session's setting.

**Fix.** It also counts a client's start-up or `SET`, a default, and a routine that names the setting. A difference then proves nothing, and the lost attempt's requests run again.

**Rejected.** Doing so after every restart of the server. That would drop the evidence of a wrong row where no commit can have been lost.

**Cost.** Such a run repeats more after a fault.

**Tests.** `replay/clients-async-commits-spoil-a-resumed-run`.
