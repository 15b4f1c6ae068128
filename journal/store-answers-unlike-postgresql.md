# Listed SQL that the store answered otherwise than PostgreSQL

Found by an independent model-run test of the store's SQL, which sent the same statements to both.

| It showed as | Cause | Fix |
|---|---|---|
| A default of `'2020-01-01'::timestamptz` moved with the inserting session's zone | Only a bare literal was fixed when the table was made | `Defaults` rewrites every literal that is read as a timestamptz. It learns which by binding a parameter in the literal's place. |
| `coalesce(9, nextval('s'))` used a value up | Values are reserved before evaluation, one for each call | Each call knows the operands that can skip it, and only the calls that a row reaches are counted. |
| Rows under `OFFSET` drew no values | They were dropped before the draws | They draw, and a capture does not record it. |
| `nextval` worked in a read-only transaction | Only a statement's kind was checked | The draw itself fails with 25006, and is captured as an interruption. |
| `char 'abc'` was cut to one character | A typed literal was parsed as a cast | It has no length there. |
| `max` of 1.0 and 1.00 gave the first | The JDK's `maxBy` keeps the first | The last numeric is kept. |
| `ORDER BY x` with two equal outputs `x` was ambiguous | Equal literals become different parameters | 0A000, since a plan does not know its literals. |
| `DROP SEQUENCE ... CASCADE` left a default that then failed | CASCADE was ignored | 0A000 if a default names the sequence, also for a sequence that goes with its table. |
| asyncpg could not log in | It quotes the encoding's name | Only letters and digits count, as in PostgreSQL. |
| JDBC failed for good after a table was made again | Drivers know that error by its routine field | The field is sent. |

Two ideas for the draws lost. Refusing a `nextval` under `coalesce` would break an ordinary idiom. A dry run of the whole row can count too few where
one draw decides another, and would then hand out values that nobody reserved. Such a draw now gets 0A000, and so does one in `IN`, which evaluates its operand more than once.

A reservation is still asked for when it is of no values, and skipped values are not recorded. So earlier captures' recorded values line up as before.

**Cost.** A capture of an earlier release mismatches where it met one of the wrong answers above, since the test store now answers as PostgreSQL does.

**Tests.** `store-sql/answers-differ-from-postgresql`, `default-time-moves-with-the-inserters-zone`, `defaults-keep-their-instants`, `asyncpg-cannot-log-in`,
`jdbc-fails-for-good-after-a-table-is-remade`, and the end of `DifferentialIT`'s chosen statements.
