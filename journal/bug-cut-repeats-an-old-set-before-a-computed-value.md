# A cut repeated a text search configuration without its path

**Found by** a model-run review of the fix for `slices/cut-repeats-an-old-set-alone`.

**How it showed.** A session changed its search path, computed a setting, and then replaced a text search configuration that the old path had found. A stretch after that got no verdict.

**Cause.** A cut kept the superseded configuration for the computed value's sake, and dropped the path.

**Fix.** It also keeps the settings under which such a configuration was set. That had been thought to keep a pooled session's whole history, but a path needs no configuration, so one level is enough. It works on stored captures, and forbids no cut.

**Test.** `slices/cut-repeats-an-old-set-before-a-computed-value`.
