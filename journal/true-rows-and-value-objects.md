# True rows and value objects

## Problem

`shop`'s critical path had 16.5% of all steps, and `plan` showed why: 70% of it waited for all of `cart_items`. Only primary keys in a statement's text gave single rows. An upsert by another
unique key, a trigger's `NEW.id` and any read by a foreign key took the table.

All figures here are paths in steps, from two saved captures of 64 sessions flat out: 60,000 steps of `shop` and 49,000 of `depot`. They were ordered again for each variant, so they have no noise.

## The floor

| Edges kept | `shop` | `depot` |
|---|---|---|
| Session order | 1.77% | 1.90% |
| And commits of one row | 1.82% | 2.32% |
| And every read of a key or a value | 2.02% | 3.21% |
| **All, as built** | **2.19%** | **7.9%** |
| The same under `--no-copy` | 2.73% | 13.5% |
| With no use of row changes | 16.8% | 15.1% |

`shop` is at 1.2 times its write chains and session order. The rest is the outbox's poll, which does read its whole table, and the store's row.

`depot` misses that mark, at 3.4 times. All that lies above 3.2% is its queue: `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` has no condition, so it alternates with every commit that adds or removes a task.
Its takes are 3.8% of all steps, and each depends on the one before. So that, and not 2.3%, is its real floor.

Four small pgbench mixes have no wait for a table left:

| Mix | Commits and session order | All |
|---|---|---|
| Reads by unique and foreign keys | 1.70% | 2.03% |
| Writes by unique keys | 1.78% | 1.99% |
| An advisory lock for each customer | 2.23% | 2.97% |
| A hot row, optimistic updates and stored clocks | 2.91% | 3.92% |

Finding all this takes about a sixth of the ordering pass's processor time on `shop`. Half of that is reading the base, which does not grow with the capture.
No capture of more than 400,000 requests has been tried yet.

## What each part gains

| | `shop` | `depot` |
|---|---|---|
| True rows alone | 10.8% | 14.0% |
| All but true rows | 13.2% | 10.8% |
| All but value objects | 10.7% | 9.1% |
| All but look-ups through joins | 2.73% | 13.5% |
| All but a mask of columns for each line of values | 2.19% | 7.9% |
| `--no-copy`, without old values from a session's queries | 4.00% | |

I had expected little of joins, since an earlier trial said so. They are the largest part for `depot`, whose commonest read finds stock through an item's SKU.
The masks gain nothing here. They stay since without them a read of steady columns would be wider by value than it was as a scan.
On 32 cores the first of these commits took `shop`'s replay from 9,600–9,900 requests a second to 59,000–70,000.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| Do true rows replace those of the text? | No. Each execution has both. | I set out to delete the text's guesses. But a write in doubt may take other rows in a replay, so taints need the bound, and so do rollbacks and captures without row changes. Only the rule that an insert locks its unique values went. |
| How does a commit touch a value? | It amends it. | An exclusive write would chain all inserts with one status. |
| Does an insert write its unique values? | It only reads them, and whoever frees one writes it. | Two inserts that both succeed can meet only through a write that freed the value between them. This one rule covers nulls, random defaults and expressions, with no row changes. |
| Where do old values come from? | One pass over the changes, backward, and then the base for the rows still open | Forward, every insert must be kept in case it changes later. Following rows on the thread that orders would make that the bottleneck. |
| How is a join followed? | By every value that the rows ever have | The values at the statement's snapshot are fewer, but depend on its place, which is decided later. |
| Where do those maps lie? | In mapped temporary files, beyond 4 MiB | A cap on the heap would widen the objects of just the long captures. |
| What of a write after a race that a replay may lose? | The first for each race and table is a fence, and later ones follow it. | Widening them all would bring the old graph back after one race in a whole capture. |
| Tenants? | One analysis for all namesakes, and a line for each schema where that is known | A table for each OID needs every name resolved. A search path is not always known, and queries' records do not name their tables. |

Rows are known by 63 bits of a hash. Two of a hundred million changed rows collide about once in two thousand such captures, which could lose one edge.

## Wrong turns

- An update that moves its row was first narrowed to the keys by which it finds it. Reading the code caught that, and `objects-in-order.txt` now has the case.
- The columns of `ON CONFLICT (…)` parse as conditions, so every upsert in a trigger looked as if it might pass over a row. That and tries of deletes that found nothing held `shop` at 4.1%.
- A write that freed unique values also read them. Under `--no-copy` that chained all deletes.
- Django makes every foreign key deferrable. The catalog did not say which constraint was, so each such commit read its whole table for a unique index that is checked at once.
- Seed 1017 found a locking query that ran ahead of an earlier delete, and locked that row as it checked it again. A read of the whole table had hidden that.

## Mutants

Each of the 14 in `tools/mutants/postgres` was caught within the first 18 even seeds from 1,000, and all but two within the first nine.
The grammar got three more shapes afterwards, so those seeds are now other workloads.

## Not built

- A range for `ORDER BY id LIMIT n`. The planner widens a range by its own width, and a queue's range still holds every earlier worker's delete.
- Enums, `numeric`, `citext` and `lower(…)` as values, conditions through views, and routines' variables. Each reads its table.
- Joins under `--no-copy`. A copy of only the small tables, as a hint, would give `depot` its 7.9%.
- A failed insert under a second unique key still takes its table, since the row that it met is not known.
