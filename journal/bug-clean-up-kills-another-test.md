# A case's clean-up killed another test's process

**Found by** a full run of the tests, beside repeats of one case.

**How it showed.** A gateway of `ScriptFilesIT` vanished with no line in its log, and every later script on that cluster failed.

**Cause.** Inferred from the times: in that second, another case's `before_finish` sent SIGKILL to the ID of a command that had ended a minute before.
Linux has 32,768 IDs by default, and a busy run uses them up in about that time. A signal to any thread's ID kills its process. About a dozen cases had such a clean-up.

**Fix.** During the clean-up, `kill` signals only the case's own running jobs, and processes that have its folder in their environment.

**Test.** None of its own. By hand, a clean-up that named another's process left it running.
