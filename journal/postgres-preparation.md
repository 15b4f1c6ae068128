# Preparing a PostgreSQL test database

Before a replay, Reprise rewrites the test database so that it gives back captured values, and checks that its rows are the base.
The rewriting hid some regressions, and the check refused ordinary migrations. Each script named here is in
`src/test/resources/reprise/postgres/scripts`. "Before" is the same script on e98888a.

| Script | Before | Now |
|---|---|---|
| `default-broken`: a random default that now divides by zero | `consistent` | 3 mismatches of 3 inserts |
| `default-kinds`: unchanged defaults of awkward types, and one that calls cut-off code | 9 false mismatches | `consistent` |
| `sequence-revoked`: a role loses its rights on a serial's and an identity's sequence | `consistent` | 2 mismatches; the identity's insert still works |
| `identity-kinds`: an identity's sequence that another default shares, with grants and `CYCLE` | the preparation failed | `consistent` |
| `migration-adds`: new tables and columns, a moved and a renamed column, a table behind a view | refused | `consistent` |
| `migration-adds-wrongly`: a new column, and a changed default beside it | another final state | the same: it guards against comparing too little |
| `restored-otherwise`: an heir's order of columns, an invalid unique index, a disabled foreign key | refused, with the advice to restore | `inconclusive`, naming all three |

The options that lost were judged by argument, and nothing here was timed.

## Defaults

A made-up default became `coalesce(captured, original)`, which never evaluates the original once a value is captured.

| Option | Why not |
|---|---|
| Leave a changed default as it is. | Every random value would mismatch, whether the change is right or wrong. |
| Only name the change. | The same text may fail on a newer server. |
| Pass the original as an argument, so that it runs, and drop its value. | Chosen. |

That shows errors and cost, but not a wrong value. So a run with such a changed default is at best `inconclusive`. To tell a change
from two versions printing one expression differently, the restore notes each default as the test server prints it. A default that
calls code which the restore cut off keeps `coalesce`, since it could only fail.

## Rights

The stand-in for `nextval` ran wholly with its owner's rights. Now the caller draws the real value, and only the replacing is privileged.
An identity needs no right on its sequence, so it has a stand-in of its own.

Replayed sessions log in as the test URL's user and then become production's, so they never meet `LOGIN` or `CONNECT`. Demanding
both would refuse test servers whose roles were made with a plain `CREATE ROLE`. So a replay is refused only if a user lost one after the restore.

A missing membership used to end the run at its first session, with `permission denied to set role`. A restore is now refused with the
`GRANT` to run. One that is revoked after the restore is a change under test, and is only named.

Without the role of production's URL, a restore has no owners or grants. Demanding it whenever other users are replayed refused five cases of
`BypassIT`, whose clients are superusers. It is demanded only if one of them is not.

## Migrations

Digests were of whole rows. They now cover production's columns, in production's order, found by name or else by place. The final
state takes those columns from the stop's catalog, since clients may alter tables during the window.

Reading that catalog for every capture was wrong: format 1 has none, and its replay ended with no final state. The stored capture
of release 0.1.0 showed this on its first run. Such a capture is still compared by whole rows.

## Stored captures

`tools/store-postgres-capture` made them with the builds f1a6460 and bcbfb27. Each format also has two reads that fail only on a row which production skipped.
With the table reversed, format 1 at first gave 2 false mismatches and format 2 gave 1, though a replay was meant to work the marks out itself. Unmarked statements go as simple
queries, which have no `BindComplete`, so every error passed for one from planning. And format 1's routines end in one more semicolon, so all of them looked changed. Only the stored captures showed either.
