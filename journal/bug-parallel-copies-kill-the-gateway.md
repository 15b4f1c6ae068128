# Many `COPY`s at once killed a recording gateway

**Found by** an independent model-run test of the gateway. 150 of 2.4 MB each ran a heap of 512 MiB out, which cut all clients off.

**Cause.** Each open `COPY` gathered a piece of up to 4 MiB, which no budget counted until it was full.

**Fix.** Large pieces share a sixteenth of the heap. A `COPY` that finds no room there stores pieces of 64 KiB, and never waits. Full pieces had a fixed limit of 128 MiB, which is now at most a quarter of the heap.

**Cost.** More and smaller blobs under such a load. With a heap below 512 MiB, slow recorders make a gap sooner.

**Test.** `proxy/parallel-copies-kill-the-gateway`.
