# A restore ran one program for each change of search path

**Found by** a model-made review of [the fix for hidden operators](bug-restore-takes-another-operator.md).

**How it showed.** Where definitions that need an extension's schema alternate with others, each began a `pg_restore` that read the whole dump. With 100 such views, a capture and its replay took a minute on four busy cores. They now take 44 s with 2,000.
The test also showed that a schema whose name is not ASCII was not found in a LATIN1 database, which gave `regressions`.

**Cause.** The path went in `PGOPTIONS`, for a whole program, and in UTF-8.

**Fix.** The commands that set and reset the path are put into the dump's own entries as it is read, in the dump's encoding. The start of an entry is the same in every version of the format.

**Options that lost.** Grouping the entries would change the order of creation. One path for all would let a plain user's overload capture an admin's call.

**Cost.** Such a dump is held in memory during the restore.

**Test.** `restore/many-hidden-operators`, which counts the programs.
