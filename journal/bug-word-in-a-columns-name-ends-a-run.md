# A word in a column's name ended a run

Found by an independent model-run test of replays with no superuser.

**How it showed.** Dynamic SQL named the column `authorization_code` in a session that had borrowed its user's role. The run ended as `inconclusive`.

**Cause.** `reprise.checked` looked for `authorization`, `set_config` and the functions that run queries anywhere in the text.

**Fix.** It looks for whole words, and for `authorization` only behind `session`. A string that could hide the boundary needs `DO` or such a function, which count by themselves.

**Test.** `security/word-in-a-columns-name-ends-a-run`.
