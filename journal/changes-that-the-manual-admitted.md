# Hidden changes that the manual admitted

Found by reading the manual against the promise that `consistent` hides nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A capture of formats 1 to 3 was `consistent` on a new major version, with no messages or warnings compared. | Its catalog has no version. | The dump's header has. Another version counts as a change. | `StoredPostgresCaptureIT` |
| A warning that each commit got on production was lost, and one that stayed made any change `inconclusive`. | A commit's step had no warnings. | From format 6 on it has. | `judging/lost-warning-at-a-commit`, `lost-warning-at-an-implicit-commit` |
| Changed code made the server send a new notice. | Minor notices were ignored on both sides. | One from within code is named if the statement uses changed code. | `judging/new-minor-notice` |

**Cost.** A change to code that already causes such a notice is at best `inconclusive`. A run of an early capture calls `pg_restore` once more.

## Left open

- **A lost minor notice** (`lost-minor-notice`). Recording them would not do: many come from planning, so a cached plan sends none, and a replay's cache is not production's.
- **Production's clients' logins** (`address-in-pg-hba`). Sessions now log in as themselves, but from the test gateway and with the test URL's password. A refusal there is the rule on a test server that was set up as the earlier guide said, so it cannot decide a verdict. The verdict mentions it.
