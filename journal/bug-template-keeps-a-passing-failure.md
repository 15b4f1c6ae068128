# A template kept a passing failure

**Found by** an independent model-run test of restores.

**How it showed.** A refresh failed once for want of room. Every later restore lacked that view, until `clean`.

**Cause.** The template was kept whatever the restore had left out.

**Fix.** None is kept if a part failed for a reason that may pass. `pg_restore` gives no SQLSTATE, so that is any but a lack of rights, a row that breaks a key, or code that is cut off.

**Cost.** A capture with a view that never fills is loaded anew for each run.

**Test.** `restore/template-keeps-a-passing-failure`.
