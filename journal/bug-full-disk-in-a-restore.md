# A restore went on without a key when its disk was full

**Found by** an independent model-run test of faults on the test server.

**How it showed.** After a clean baseline, a later restore had no room to check a partitioned table's foreign key. It left the key out, and the replay had `regressions`.

**Cause.** Such entries may fail, and are then named as a doubt. One clean run settles all those doubts, although its own restore was whole.

**Fix.** A restore fails if it would leave something out for a full disk, a lack of memory, an I/O error, a cancel or a lost connection.

**Test.** `restore/full-disk-in-a-restore-is-a-regression`.
