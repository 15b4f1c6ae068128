# Three false regressions that are open

**Found by** an independent model-run test of the narrower doubts. No fix has been tried. Each case's first lines give its cause.

| Case | What happens |
|---|---|
| `pg-verdict/waiting-update-raises-a-notice-twice` | The server computes a row again after a wait, so production raised two notices and the replay one. |
| `false-alarms/one-window-reorders-another` | One window's sort by chance reorders the rows that another numbers. |
| `false-alarms/servers-name-for-a-column-hides-a-doubt` | The analysis lacks some of the names that the server gives to columns, and loses their doubt. |
