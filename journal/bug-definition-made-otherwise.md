# A definition that a new version made otherwise was never compared

**Found by** a model-made review of the known limits.

**How it showed.** A client made a table with `DEFAULT uuidv7()`, which was its own function on 15 and is a built-in one on 18. No request met the default, and the run was `consistent`.

**Cause.** The final state had rows and no definitions.

**Fix.** A stop hashes each object that was made or altered during the capture: its columns, its flags, and the routines, operators and columns that it uses. After an upgrade, each that differs is an untested part. It is no regression, since a version may mean to differ.

**Options that lost.** Versions print one expression in many ways, so texts cannot be compared. An untested part for every migration would compare nothing.

**Cost.** One more query of the catalog at a stop, and at an upgraded run's end if the capture changed the schema.

**Tests.** The scripts `definition-made-otherwise` and `definitions-made-alike`.
