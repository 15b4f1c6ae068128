# A changed setting made a login trigger refuse a user unseen

Found by an independent model-run test of verdicts.

**How it showed.** An unchanged login trigger read a setting that the test database had changed, and turned a user away. The run was consistent.

**Cause.** Changes to definitions and users counted as reaching a login trigger, and those to settings did not.

**Fix.** All that may turn a write away counts. The cost: with a login trigger, a changed setting that does more than tune the server makes a run at best inconclusive.

**Test.** `judging/login-trigger-meets-a-changed-setting`.
