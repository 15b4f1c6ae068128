# Slow executions were counted twice

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** One session's statement took 23 s in a run of 11 s.

**Cause.** A slow execution in a batch counted by itself, and a slow one that went alone also stood for the next 31.

**Fix.** A slow time stands for others only while the statement is slow each time that it goes alone.

**Tests.** `SamplingTest`.
