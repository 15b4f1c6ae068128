# Analysing statements on a parse tree

## The problem

The stop worked out what a statement touches from its tokens. Each audit found new spellings that fooled it: a column called `where`, a table called
`stdin`, `!=` for a user's operator, a view's column called `xmin`, an `ORDER BY` in brackets. Each fix was one more pattern. It also searched
backwards from every token, so a condition of 23 kB kept a stop busy for over 20 s.

## The routes

The corpus is PostgreSQL 18's regression and PL/pgSQL suites: 39,240 distinct statements that its grammar accepts, of which 20,760 are queries and writes.
Both prototypes are in `tools/parser-routes` at 20a4d61. They ran on 20,720 of those, on a loaded machine.

| | A scratch server's rewritten tree | pgCodeKeeper 13.1's ANTLR grammar |
|---|---|---|
| Gave a tree | 86.5%, against all the suite's objects at once | 99.1% |
| Statements a second, warm | 2,400, over JDBC | 31,000 |
| 60,000 rows of `VALUES` | 1.3 s | 0.06 s |
| 200 nested brackets | 4 ms | 166 ms |
| 250 and 1,000 `LIKE`s | 3 and 17 ms | 1.5 s, and a stack overflow |
| Resolves names, operators and casts | yes | no |
| Needs | production's major version and its extensions on the command's machine, 0.8 s to start, and a restore of the schema | a jar of 4.4 MB |

libpg_query is the server's own grammar as a library, but it has no Maven artifact, and the build may need nothing else.

The server is exact, and linear where the library is not. We chose the library anyway:

- The server's missing 13.5% are mostly statements whose tables had another shape at that moment. To resolve them, a scratch session must follow each
  client's search path, role, temporary tables and DDL in order. The stop analyses sessions in parallel, before it knows the order.
- It needs the types of PL/pgSQL's variables, and a `record` has none. Triggers are full of them, so a second, syntax-only analysis would have stayed.
- A stop would fail where the command's machine lacks a server or PostGIS. Today it needs only the client programs.

The price is that names are resolved by our own code, and overloads by name alone: every routine with a name counts as called. And the grammar
is a third party's rendering of PostgreSQL's, so syntax that it lacks touches everything.

## Making the library linear and complete

| Fault | Remedy |
|---|---|
| Its lexer misreads `E'it\'s'` and `1_000`, and knows one version's keywords. | It gets our lexer's tokens, typed by production's major version. |
| Each bracket makes it look ahead to the closing one. | Subqueries, and brackets six deep, are parsed first, and a token stands in for each. That also gives it the subqueries with no alias that 16 allows. |
| Each `LIKE` makes it search the rest of the expression for an `ESCAPE`. | Both become operators, as they do in the server. |
| Any other search that we have not found. | A budget of 200 steps a token, after which the statement is unknown. |
| It wants a string where a shape has a parameter, as in `interval $1`. | A parameter is given to it as a string. |
| Its PL/pgSQL rules lack `INTO`, and by our reading take `RETURN NEXT r` for a column with a label. | We read the control statements and hand it each piece, as PL/pgSQL itself does. One bad piece then spoils only itself. |

It now reads 99.6% of the corpus's queries and writes, and 99.3% of all statements. Of 835 PL/pgSQL bodies it fails on 3, at least two of which are
wrong on purpose. What is left is mostly options of the SQL/JSON and XML functions, `USING (…) AS name`, and `CREATE SCHEMA` with elements.

| Seconds, parse and analysis | 10,000 terms | 20,000 | 40,000 |
|---|---|---|---|
| Nested brackets | 0.31 | 0.28 | 0.61 |
| `LIKE`s | 0.16 | 0.19 | 0.46 |
| Rows of `VALUES` | 0.03 | 0.07 | 0.19 |
| `UNION ALL`s | 0.11 | 0.27 | 0.84 |

Loading the grammar costs a command 0.8 s on a loaded machine. Subqueries nested *d* deep cost *d* for each name in them, since every outer level is
searched. The server's stack bounds *d*.

## The server as the judge

The losing route made a good oracle. For 11,913 statements that it resolved, we compared the tables in its rewritten tree with ours. We missed none, and
took 207 as touching everything. Neither those nor the other statements crashed the analysis.

The first run took 2,111 as touching everything. The suite defines its own `=` operators, and by name alone every `=` may mean them. The
token analysis did the same. A database whose own comparison runs unreadable code is therefore replayed one request at a time.

## What the capture itself defines

A `CREATE VIEW` used to taint every table from then on, because a short-lived object is in neither end's catalog.

| Option | Why not, or why |
|---|---|
| Follow DDL in order | The order is not known until the statements have been analysed. |
| Let each unknown name touch everything | A temporary table is an unknown name, and a short-lived trigger has none. |
| Add every definition in the capture to the catalog first (chosen) | Definitions only add effects, so their order does not matter. Each block already lists its statements' texts, so the extra pass decodes no request. |

A default that the capture makes has no stand-in in a replay, so its values count as not recorded. Rules, renames, operators, casts, aggregates and extensions
still taint everything, as does a routine's 65th version.

The same capture was still `inconclusive`: in the server's log, the end of a session with a temporary table looks like someone's `DROP VIEW`. The stop now
counts by name what clients made and dropped, and doubts only if something is gone that none of them dropped.

## Doubts by column

`SELECT price(kg), clock_timestamp()` was undecidable as a whole, and so was every `SELECT *` of a row with one tainted column. The tree tells what
decides the rows and what each column depends on. If only columns are in doubt, the row count and the other columns must match.

A hash of each column would have cost the gateway one for each value. The capture already has each result's first 2 KiB, so the stop hashes those rows
without the doubted columns, and the replay looks for them. Rows beyond that are not checked. A doubt inside a view or a subquery in `FROM` still covers the whole result.

## Wrong guesses

- We took a sort over a sorted subquery, and a `UNION ALL` of one-row queries, as having one order. Two existing tests disagreed, rightly: a large sort breaks ties by its memory,
  and a parallel plan mixes the branches. Only lists that read no table keep their order now.
- We expected less code. The token analysis was about 2,500 lines, and the parser's adapter with the new analysis is about 5,900. It knows scopes, types and
  keys through subqueries, which the old one did not.
