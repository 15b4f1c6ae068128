# A refusal names a time that no server takes

Found by an independent model-run test of physical clones.

**How it shows.** PostgreSQL did not start with the time that a refusal advised.

**Cause.** It ended in `Z`. Only `capture show` printed an offset.

**Fix.** All messages use `Basis.Target.printedTime`.

**Tests.** `clones/refusal-names-a-time-that-no-server-takes`.
