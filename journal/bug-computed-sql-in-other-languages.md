# SQL that PL/Tcl computes, or that `xpath_table` joins, reached the test server

**Found by** reading [the fences](bug-replay-leaves-its-database.md).

**How it showed.** A replay made the test server reload its settings. One call came from a table, through a routine in a trusted language. Another had a comment that began in one argument of `xpath_table` and ended in the next.

**Cause.** Every trusted language counted as safe, although only three pass their SQL by the fence. And arguments were checked one by one.

**Fix.** Only those three are safe, and the others are cut off unless `--trust` names them. An argument that is joined to more SQL must leave no quote, comment or statement open, or the run ends as `inconclusive`.

**Cost.** Requests that reach PL/Tcl, PL/v8, PL/Lua, PL/Java or PL/Rust are undecidable.

An earlier release's capture [needs `--trust`](bug-earlier-captures-trusted-languages.md).

**Tests.** `security/unfenced-language-is-cut-off`, in which PL/pgSQL's handler stands in for PL/Tcl's, and `security/joined-pieces-reach-the-server`.
