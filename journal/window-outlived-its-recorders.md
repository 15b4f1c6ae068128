# A store's window outlived its recorders

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `down --allow-gap` and fresh recorders, `capture list` was empty and every `capture start` exited 3: another capture was recording.

**Cause.** The window stays open in the store's log. A start cleared only the remains that have a folder on the recorders.

**Fix.** A start ends an open window whose folder has nothing on the recorders. A live start has always written there before it opens its window. PostgreSQL's gateways keep their recording in memory, so it ends with them.

**Cost.** One more call to the store for each start.

**Test.** `capture/fresh-recorders-hide-a-recording`.
