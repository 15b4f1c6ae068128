# A resumed run forgot `--trust`

**Found by** an independent model-run test of resuming. Behind the cut, a trusted function's calls were undecidable.

**Cause.** The run did not keep the option, and the new database was restored without it.

**Fix.** The run has a note for each name, and `--resume` adds them to its own.

**Cost.** Runs are at version 8.

**Tests.** `slices/resume-forgets-trust`.
