# A repeated stop failed with "other bytes"

**Found by** a model-run reading of the code.

**How it showed.** An earlier release's stop was killed after its ordering pass, and so were the nodes. The new build's stop then failed for ever: "postgres/needs … was written before with other bytes".

**Cause.** The pass saves its indexes under fixed keys, and another build writes other bytes. One build does not, by reading: what it stores is sorted.
`down` finishes an open stop with the old build, so an ordinary upgrade never gets there.

**Fix.** Only the error has changed. It says to finish the stop with the build that began it, which the upgrade guide asks for anyway, and which loses nothing.

**Not taken.** Letting the first bytes win would mix one build's index with another's order. Keys for each pass would need a new format, and a further read in every reader.

**Test.** `capture/stop-that-another-build-began`.
Its set-up kills the earlier release between two of its writes, by running it in steps of 10 ms. On a busy machine one step once passed both. The set-up now begins again with a new capture when that happens, and the checks are the same.
