# A slow log held up a gateway's clients

Found by CI, where `capture start` twice gave up on a gateway with "no answer in time", and then by an independent model-run test of the operator's tools.

**Cause.** The logger writes on the calling thread. A stalled pipe, or a file on a disk that is busy syncing, stopped the event loop that logged. The rotation held the same
lock while it copied 8 MiB.

**Fix.** `NodeLog` takes the place of a node's standard error, and writes from a thread of its own, which also rotates. It buffers 1 MiB, drops what comes beyond that, and says how much.
A node that stops itself waits up to 2 s for its last words.

A logging library with an asynchronous appender would cover only its own lines, and not what the JDK and the drivers print.

**Cost.** A killed node can lose its last lines.

**Tests.** `operations/slow-log-holds-clients` and `NodeLogTest`.
