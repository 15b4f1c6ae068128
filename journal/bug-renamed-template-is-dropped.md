# A renamed template is dropped

Found by an independent model-run test of physical clones.

**How it shows.** The manual says that renaming keeps a database. `clean` and the next restore dropped a renamed template or adopted clone, with whatever the user had put in it.

**Cause.** `Templates` went by the comment alone.

**Fix.** The comment now holds the name under which the template was sealed, and counts only under that name. A killed restore's database must also have one of Reprise's forms of name.

**Cost.** A clone that an earlier release adopted has no name in its comment. It still serves, and is never dropped unless it is adopted again.

**Tests.** `clones/renamed-template-is-dropped`.
