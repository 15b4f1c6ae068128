# A fault of the test server was called a regression

Found by independent model-run tests of faults and of the replay's core.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A crash between two sessions emptied an unlogged table, and the next read was a mismatch. | Only a lost connection told of a crash. | Each run puts a row into an unlogged table of its own. If that is gone at the end, no difference proves a regression. | `faults/test-server-crash-is-a-regression` |
| A full disk gave a mismatch for each write. | 53100 was judged like any error. | A new error about disk space, memory, files, connections, I/O or a damaged page ends the run and is named. | `faults/full-test-disk-is-a-regression` |
| A loader changed a row under `session_replication_role = replica`, and the next read was a mismatch. | The trigger that notices other people's writes did not fire in that role. | It fires always. | `faults/foreign-write-is-a-regression` |

A run that restores for itself is also refused if someone changes the schema between its restore and its start.

The server's start time cannot tell of a crash: it stays the same when one of its processes is killed. A limit that a setting imposes (53400, class 54) is still judged,
since changing it is a change to be tested. A run in which everything matched stays `consistent` after a crash.

Cost: a change that makes the server run out of memory, or crash, is `inconclusive` and no longer a regression.
