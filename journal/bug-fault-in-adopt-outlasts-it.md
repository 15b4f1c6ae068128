# A fault in adopt outlasts it

Found by an independent model-run test of physical clones.

**How it shows.** After a crash in its last stage, a second `adopt` left unlogged tables empty. After a full disk, a table was never compared again.

**Cause.** Saving the state erased the crash's trace. Any failure of a load counted as rows that do not fit.

**Fix.** `adopt` refills unlogged tables before it saves again. Shortages, lost links, cancels and lock timeouts end the work, and give no table up.

**Tests.** `clones/crash-during-adopt-empties-unlogged-tables`, `clones/full-disk-in-adopt-blinds-every-replay`.
