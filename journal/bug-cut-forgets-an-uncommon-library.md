# A cut forgot an uncommon extension's library

**Found by** reading, as what [an earlier fix](bug-cut-forgets-a-loaded-library.md) left.

**How it showed.** Behind a cut, a read of the extension's setting found it undefined.

**Cause.** A library's settings were known only by a list of prefixes.

**Fix.** The prefixes of the settings that [the start finds](bug-uncommon-extensions-setting.md) count too.

**Test.** `slices/cut-forgets-an-uncommon-library`, with a copy of pg_trgm whose prefix is replaced.
