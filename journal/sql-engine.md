# The store's SQL engine

The engine runs for every captured and every replayed request, 180 million times a run. It has to give PostgreSQL's
answers, say exactly what each statement read, and cost little next to a network hop. All times below are thread CPU time
on a shared 32-core VM whose load average was about 40.

## Our own parser, not JSqlParser

| | JSqlParser 5.4 | Ours |
|---|---|---|
| `update t set v = v + $2 where id = $1`, warm | 18 µs | 1.2 µs |
| The first parse in a JVM | 121 ms | 6 ms |
| Rejected, of the 196 test statements that ours parsed | 21 (15 of them COPY) | |

Speed hardly matters, since each shape is parsed once. Coverage decided it. JSqlParser also rejected `VACUUM`,
`TRUNCATE ... RESTART IDENTITY` and lines with PostgreSQL's quoting, so a second parser was needed anyway. Its tree covers
many dialects, so the engine would have to check every node for clauses that it must refuse, and one missed check is a
silently ignored clause. A parser of only our dialect refuses by default. The PostgreSQL back end needs the lexer in any
case. We measured JSqlParser's parse alone, and built no engine on it.

## Literals become parameters, with their types in the plan's key

Simple-protocol clients such as pgbench send a new text each time. `Template` takes the literals out, and the plan is
cached under the shape, the catalog version and the literals' types. The types matter: `v + 1` is an integer, and
`v + 2147483648` a bigint. A point read costs 0.97 µs this way, against 0.65 µs prepared.

Some literals are not values and stay in the shape: ORDER BY positions, type modifiers and sequence names. A unary minus
goes with its number, so that pgbench's random deltas share one shape.

## Evaluation never waits

Storage is asynchronous, and `nextval` can sit anywhere in an expression. Asynchronous expressions would cost a future for
each operator. Instead the planner counts the `nextval` calls of each clause, and the values for a page of rows are reserved
in one call beforehand. So `nextval` is refused in WHERE, and a failed statement can skip more values than in PostgreSQL.

COPY cuts its batches at 1,024 lines or 1 MiB, never at message boundaries. It thus asks for the same sequence values
however the client, or a replay, cuts the data.

Constant parts are computed once, before any row is read. That was meant for speed, but it is also when PostgreSQL reports
their errors: `UPDATE t SET name = 'too long' WHERE false` fails in both.

| `EngineBenchmark`, one transaction each, with an in-memory store and the result's digest | |
|---|---|
| Point read | 0.65 µs |
| Point update, with its write set and stamp | 0.73 µs |
| Insert | 0.53 µs |
| Range of 10 keys | 2.2 µs |

## Stamps

A statement that reads no row still depends on its table's definition, or on the table's absence. That is a read of one
point at the far end of the key line: it conflicts with schema changes, which write the whole line, and almost never with
a row. Any real read of the table replaces it, so common statements carry one touch.

A scan that LIMIT stops is stamped only up to its last row. Otherwise `id > $1 ORDER BY id LIMIT 10` would conflict with
half of the table's writers.

`StampsTest` reruns random statements after each random commit that their stamps call independent, and demands the same
rows, writes and stamp. 3,000 seeds found no fault.

## What the tests found

The differential test talks to PostgreSQL with a client of its own, so that binary values, inferred parameter types and
type modifiers are compared as bytes. It found:

- `-9223372036854775808` was a numeric. PostgreSQL folds signs into a literal before it picks the type, even through
  parentheses. The template path had the same fault for `- (-2147483648)`, which took thousands of seeds to appear.
- Computing constants first made `coalesce(1, 1/0)` fail, and would have broken a guard such as `$1 = 0 OR x > 9 / $1`.
  Constants after a deciding operand are now skipped.
- `ORDER BY c1` was not ambiguous between `c1` and `c1::text`, and `ORDER BY -1` became a parameter.

Its first generator also produced differences that are no faults. PostgreSQL's planner drops `x * y` from `x * y + NULL`,
and its overflow with it, and it prints a constant timestamp only when a row needs it. The order of evaluation is not
defined, so the generator now keeps operands that can fail out of those places. When both sides fail with different data
errors, the test counts that and goes on: 127 of 810,000 statements. The chosen statements get no such allowance.

After the fixes above but the one for nested signs, 4,000 seeds (810,000 statements) differed ten times. Nine were that fault.
In the other, seed 3368, PostgreSQL overflowed in an operand of AND that the store did not need, and that difference remains.
With the nested signs fixed, 2,500 new seeds (507,000 statements) did not differ.

A nesting test overflowed the stack with 120 parentheses, each around a chain of 120 additions. The parser's limit saw
only one of the two at a time, so the binder now limits the depth of the tree itself.

## Found by reading

- pgbench 18 asks `pg_class` for each table's kind before it loads it, and stops if that fails. The parser knows that one
  query. Both versions put up with an error from their later query for partitions.
- Row IDs of tables without a key come from a counter, and a restore did not then bring counters back. A client of the restored
  store would have replaced restored rows. The key now holds the transaction's time as well.
- Most of a pgbench row is the padding of a `char(84)`, and its load is one transaction under a limit on a commit's
  size. Padding is now stored as a count.

## A gateway's heap

The limits on a sort and on a transaction's changes were fixed, so a gateway with a small heap, or with several large
transactions, ran out of memory first. Scaling those limits with the heap would have made a statement's result depend on
the machine, and a replay on a smaller gateway would have shown mismatches. So they stay, and a second limit, shared by all
sessions, gives 53200, which counts as an interruption. An aborted transaction gives its share back at once, or a client
that sat in one would starve the rest. Messages, prepared statements and suspended portals have limits for each session
only, so many sessions at those limits can still fill a small heap.
