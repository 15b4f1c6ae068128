# A table dropped in the test store while a replay planned was a regression

Found by an independent model-run test of the replay's core. Each use of the dropped, empty table was a mismatch.

The check of the base leaves out the schema, which `--no-restore` may change. Now a run that restored for itself is refused unless the schema is
what the restore's own check saw. That costs nothing. A change between the end of the load and that check is not covered.

Case: `replay/foreign-drop-while-planning`.
