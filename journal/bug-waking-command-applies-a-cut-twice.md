# A waking command applies a cut twice

Found by an independent model-run test of resuming.

**How it shows.** A command stood still after the restore for a cut, and woke while `--resume` ran. It loaded the cut's rows into its successor's database.

**Cause.** It worked in the newest database, and had last asked whether it was in charge before it looked that up.

**Fix.** It connects first, and asks then. A successor claims the run before it restores, so the database is then the command's own.

**Tests.** `replay/waking-command-applies-a-cut-twice`.
