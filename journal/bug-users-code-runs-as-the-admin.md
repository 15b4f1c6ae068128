# A user's code ran with the rights of Reprise's URLs

Found by independent model-run tests of rights and of the guards. A plain user's function that logs `current_user` showed each.

| Where | Cause | Fix |
|---|---|---|
| The stop, on production | `::text` prefers a user's cast. | Values are printed by `concat`, which calls the type's output function. |
| Any read of a table | The planner runs the constant calls in indexes, partition keys, statistics and checks. | `constraint_exclusion` is off. `PlannedCode` finds the rest: a start is refused, and a stop leaves the table unread. |
| A restore | `COPY` computes generated columns, and `VALIDATE` runs checks. | Functions are `SECURITY DEFINER` while rows load. Checks are validated in a procedure of the table's owner. |
| Mending and applied rows | The functions were the admin's, with users' schemas on their path, where a better-fitting overload wins. | Their path is `pg_catalog`. Each write goes through a procedure of the table's owner. |
| A restore without a superuser | Schemas were open to all while production's users could connect. | Nobody else may connect until the end. |
| `reprise.redraw`, `reprise.nextval` | Anyone could set or advance any sequence of the test database. | The first needs the value that the session has just drawn, and the second takes only identities. |

## Decisions

`SET ROLE` would not do: the code can undo it. Within a `SECURITY DEFINER` routine the server forbids that.

Such a routine would also spare the refusal on production, but making even a temporary one writes to production's catalogs. So the start refuses, and only where a call
is not known to be given a column. `lower_name(name)` passes, and so does a SQL function that hands its parameters on.

Code that is made behind the snapshot has [its own entry](code-made-behind-the-snapshot.md). A table's own code finds bare names in all schemas.

## A cut's bulk write

That write runs with all schemas on its path, and lends only the functions that can be in an index their owners' rights. So a user's `=` for `varchar`, or a cast from `text`
to a user's enum, ran as the superuser if it was a volatile SQL function. The cast also gave wrong rows. `jsonb ->> 'name'` was a third way in: for a literal of unknown type
the server first looks for an operator on two `jsonb`s.

Now the command looks nothing up that a user can define. Keys use `reprise.equality`, literals have types, and `jsonb_to_record` reads a user's type with its input function.
Running it through `reprise.as_owner` would have left the wrong rows, and falls back to the caller under forced row security. Test: `security/cut-runs-no-users-operator-or-cast`.

## Cost

One catalog query for each scan of production. A catalog look-up and a `CALL` for each applied or mended row. A table that forces row security on its owner, and has a user's
function in a check or an index, is no longer mended.

## Tests

`security/capture-runs-a-users-code-as-the-admin`, `planned-code-is-not-run-as-the-admin`, `mending-calls-no-users-overload`, `stand-ins-give-no-rights`;
`security/start-runs-an-index-function-as-the-admin`, `restore-runs-a-users-code-as-the-admin`, `mending-runs-a-users-code-as-the-admin`, `restore-opens-schemas`.
