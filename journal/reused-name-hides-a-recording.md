# Reusing a name hid a recording

**Found by** an independent model-run test of operations.

**How it showed.** `capture start` was killed on the store, and `generate` then took the name. Production went on recording, and no command showed it.

**Cause.** `generate` and `import` have no production to tell, so they kept the live folder. `list` hid remains whose name also had a finished capture.

**Fix.** Both commands first end and delete what a killed start of that name left. `list` goes by folders.

**Cost.** One more listing for each.

**Test.** `capture/reused-name-hides-a-recording`.
