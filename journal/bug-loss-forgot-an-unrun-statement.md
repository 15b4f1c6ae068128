# A loss forgot a prepared statement that failed

**Found by** an independent model-run test of the operator's tools. A statement that a client had prepared and never run failed on version 18. After a killed test gateway the run was `consistent`.

**Cause.** A whole run kept that finding in memory until the session's end. Only slices saved it at once.

**Fix.** Every attempt saves it at once, and withdraws it if the statement is run.

**Cost.** None.

**Tests.** `slices/loss-forgets-an-unrun-statement`.
