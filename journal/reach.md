# Reach: where a difference counts

A change that was planted in `reserve_stock` of `orders`, or in a slow volatile function, gave only `inconclusive`. A verdict now prints its *reach*, the share of requests in which a difference would have counted.

| Kind | Why it was in doubt | The rule |
|---|---|---|
| A PL/pgSQL loop over rows in no set order | Another order might write other rows. | Its rounds commute if none reads what another set, and the row changes show no row written twice. |
| A changed slow volatile function | No snapshot fits a changed function, and none need fit a raced one. | Production's definition is copied into `pg_temp`. If it fits one snapshot, the changed one is judged there. |
| A write of totals beside two commits that no probe orders | It may have seen only the second, which no place in a replay shows. | Each commit between two tries adds a difference. One subset of those must give all of production's numbers. |

The last came up once in 3 million requests, in a rollup of recent orders, and made the run `inconclusive`. The test stages that race. The long run was not repeated.

## Figures

`orders` has a reach of 99.9% in 21,988 requests. In another capture, of 8,312, the unchanged server was `consistent` and a change in `reserve_stock` gave `regressions`. Other applications were not measured.

## Limits

- The copy needs the right `TEMPORARY`, and a function in SQL or PL/pgSQL that is not `SECURITY DEFINER`.
- Totals are counts and sums in keyed rows. An average or a maximum that both commits changed stays in doubt.
