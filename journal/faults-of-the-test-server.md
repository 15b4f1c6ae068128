# A fault of the test server was called a regression

Found by independent model-run tests of faults and of the replay's core.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A crash between two sessions emptied an unlogged table, and the next read was a mismatch. | Only a lost connection told of a crash. | Each run puts a row into an unlogged table of its own. If that is gone at the end, no difference proves a regression. | `judging/test-server-crash-is-a-regression` |
| A full disk gave a mismatch for each write. | 53100 was judged like any error. | A new error about disk space, memory, files, connections, I/O or a damaged page ends the run and is named. | `judging/full-test-disk-is-a-regression` |
| A loader changed a row under `session_replication_role = replica`, and the next read was a mismatch. | The trigger that notices other people's writes did not fire in that role. | It fires always. | `judging/foreign-write-is-a-regression` |
| A routine caught a full disk's error and raised it again. | An error from `RAISE` was never a fault. | Its SQLSTATE decides. | `judging/caught-full-disk-is-a-regression` |
| Without a superuser, a table that another role had added stopped the replay. | Only its owner may make a trigger fire always. | Only tables that the test URL's user may alter are guarded. | `replay/granted-table-stops-a-replay` |

An independent model-run test of the first fixes found the last two. An error that a routine swallows, or raises under another SQLSTATE, is still not seen as a fault.

A run that restores for itself is also refused if someone changes the schema between its restore and its start.

The server's start time cannot tell of a crash: it stays the same when one of its processes is killed. A limit that a setting imposes (53400, class 54) is still judged,
since changing it is a change to be tested. A run in which everything matched stays `consistent` after a crash.

Cost: a change that makes the server run out of memory, or crash, is `inconclusive` and no longer a regression.
