# A view that compares rows with an extension's operator refuses the start

**Found by** an independent model-run test of the core. **It is open.**

**How it shows.** A view has `(email, n) IN (SELECT …)`, where `email` is a `citext`. `capture start` is refused, since its trial restore fails: `operator does not exist: integer public.= integer`.

**Cause.** The server prints one operator for the whole row, qualified with the first column's schema. So `pg_dump` writes a definition that no server can read, with or without Reprise.

**Not built.** A restore could take the qualification out, and set a search path as it does for other hidden operators. The catalog does not say which printed operator is such a row's, and no fix was tried.

**Test.** `restore/view-compares-a-mixed-row`, an expected failure.
