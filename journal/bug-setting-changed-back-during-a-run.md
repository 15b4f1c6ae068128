# A setting that was changed and changed back during a run went unnoticed

**Found by** a model-made review of the known limits.

**How it showed.** A setting under test was taken away just while the read that it alters ran. The run was `consistent`.

**Cause.** Only the values at the run's two ends were compared.

**Fix.** A run also keeps the traces of an edit: the time of the last reload, those of the configuration's files, and the versions of the catalog's rows for defaults and memberships. Polling would miss a short change.

**Cost.** An edit of the configuration with a reload makes a run `inconclusive` even if it only tunes. Without a superuser, any reload does.

**Left.** A first default of a role or database that is set and reset leaves no row, and a role's attribute no version that all may read.

**Test.** `judging/setting-undone-and-redone-during-a-run`.
