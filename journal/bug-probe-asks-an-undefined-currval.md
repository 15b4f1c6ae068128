# A probe's currval failed a client's write

**Found by** an independent model-run test of the gateway. An `INSERT` that added no row, and read its sequence by dynamic SQL, failed with 55000.

**Cause.** The probe took any read of the sequence's block for a draw, unless the text had a word from a list.

**Fix.** Until a session is known to have a sequence's value, a `DO` tries `currval` first and catches the error. A scan of the sequence also makes the count unknown.

**Cost.** Two more probes for each sequence until the session's first draw from it. Behind a pooler, where code may deallocate, and for tables whose name many share, they always run.

**Left.** The `DO` needs PL/pgSQL. Only scans are noticed then.

**Test.** `proxy/probe-fails-a-write-that-reads-its-sequence`.
