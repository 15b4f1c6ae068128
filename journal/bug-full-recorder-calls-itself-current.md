# A recorder with a full disk called itself current

**Found by** a model-run reading of the code, and then shown in the simulator.

**How it showed.** A recorder lacked blobs and had no room for them, but `reprise_recorder_current` was 1. An operator who waits for that before replacing the next disk would be left with one copy.
With no room for even its first file, `status` said that it waited for its peers, and advised emptying their folders.

**Cause.** The metric meant that it knew of every blob, which is all that reads and writes need. The disk's error was shown for only a second after each write.

**Fix.** It keeps the names that its disk did not take. Until it has them, the metric is 0 and `status` says "cannot write to its disk". Its part in reads and writes is unchanged.

**Test.** `VaultTest.aWipedRecorderWithAFullDiskIsNotMendedUntilItHasItsCopies`.
