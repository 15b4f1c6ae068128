# The server compiled a probe for each insert

**Found by** an independent model-run test of PostgreSQL's clients. With `enable_nestloop = off`, each insert with a serial key took about 190 ms while a capture recorded.

**Cause.** The probe behind a draw could only be planned as a nested loop. A step that is turned off adds a huge cost, which makes the server compile the plan.

**Fix.** That probe has no join any more, and the check of a slow Bind can use an index. The question for a session's state needs its joins, so its own transaction turns `jit_expressions` off, if every user may call `set_config`.
To turn `jit` off would hide the client's value of it from that question.

**Cost.** One more small probe with each such question. A session's `SET jit_expressions` from before the capture is not replayed.

**Test.** `proxy/probe-is-compiled-for-each-insert`, for the probe behind a draw.
