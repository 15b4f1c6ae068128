# Dynamic SQL lost a table whose name it glued together

**Found by** an independent model-run test of the core.

**How it showed.** A generic trigger read `format('%I_rate', TG_TABLE_NAME)`. That table got no edges, and most requests mismatched on an unchanged server.

**Cause.** The analysis always quoted an identifier, so it read `"parcel"_rate` as a table with an alias. The server quotes only where it must.

**Fix.** A plain name is quoted only if it stands alone, where it may be a keyword.

**Cost.** None.

**Tests.** `ordering/format-glues-an-identifier`.
