# A damaged plan description blocked a capture's planning

**Found by** an independent model-run reading of the recorders' users.

**How it showed.** Every `plan` and `replay` of the capture was refused with "no good copy is left". One flipped byte is enough if a killed `plan` had reached only one recorder.

**Cause.** Each reads the descriptions of all the capture's builds.

**Fix.** A build whose description is lost counts as no plan, and the next build gets a new folder.

**Test.** `PlansTest.aDescriptionWithNoGoodCopyDoesNotBlockPlanning`.
