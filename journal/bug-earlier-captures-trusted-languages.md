# A capture of an earlier release trusted PL/Tcl by itself

**Found by** a model-made review of [the fix for new captures](bug-computed-sql-in-other-languages.md).

**How it showed.** Its replay made the test server reload its settings, through SQL that a routine took from a table.

**Cause.** Such a capture has no doubt on the requests that reach PL/Tcl, PL/v8, PL/Lua, PL/Java or PL/Rust. So those languages were left alone, and nobody was asked.

**Fix.** `restore`, `adopt` and `replay` refuse until `--trust` names the language, if either end of the capture has a routine in it. A replay also refuses if the restored database has the language at all, since a `DO` block needs no routine.
Cutting the code off lost: it would give false regressions.

**Left.** From reading: a language that is installed during such a capture and has no routine at its end is not noticed. Its routines are cut off, which may give regressions, and its `DO` blocks run.

**Tests.** `security/earlier-captures-language-needs-trust`, in which PL/pgSQL's handler stands in for PL/Tcl's. No test covers `adopt`.
