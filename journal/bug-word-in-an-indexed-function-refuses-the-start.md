# A parameter of an indexed function refused the start

**Found by** an independent model-run test of recent fixes.

**How it showed.** The start was refused because an analyst had a table with the name of a parameter.

**Cause.** `rivals.sql` matched each word of a body with the types of all schemas.

**Fix.** A parameter is not taken for a type, if it never stands where one would, and neither the closed path nor that of any routine could find the type.

**Left.** The names of local variables and columns still match.

**Tests.** `security/word-in-an-indexed-function-refuses-the-start`.
