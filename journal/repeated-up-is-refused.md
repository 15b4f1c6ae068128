# The same `up` again was refused during a replay

**Found by** an independent model-run test of operations.

**How it showed.** With two `--test` URLs and a password, repeating `up` to restart a dead agent exited 3, and said to cancel the run.

**Cause.** A further test server's URL was compared, with its password, to that of `cluster.toml`, which has none.

**Fix.** It is also compared with the URL and password in use, as the control's is. It costs nothing.

**Test.** `operations/repeated-up-is-refused-during-a-replay`.
