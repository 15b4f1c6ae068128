# A pack was lost with the power

**Found by** an independent model-run check of the promises.

**How it showed.** `capture pack` exited 0, and after a power loss the disk had only its draft.

**Cause.** The folder was not synced after the rename. The other two renames in the code do sync theirs.

**Fix.** It is synced.

**Cost.** One more sync for each pack.

**Tests.** `operations/packed-file-is-lost-with-the-power` lists what is synced. The tester's script, which copies the image of a loop device, passed by hand.
