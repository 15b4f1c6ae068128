# A sliced run forgot a crash of the test server

**Found by** reading, after whole runs had been fixed. A backend was killed, the slice ran again, and the run was `consistent`.

**Cause.** Only a resumption looked at a lost attempt's database. A failed try was just repeated.

**Fix.** Once the server is back, the failed try's database is asked whether a process crashed. That is a remark on the whole run. The run's end waits up to 20 s for such answers.

**Not chosen.** Asking inside the try, which would hold its slice for two minutes when the server stays away. The time at which statistics were reset, which a monitor can also set.

**Left.** The crash is missed if other servers finish the run, and this one takes over 20 s more to recover.

**Cost.** Those 20 s, when a server stays away.

**Tests.** `slices/crash-in-a-slice-is-not-forgotten`.
