# Where the time goes

## The questions

Application SQL has never run at the size that Reprise is for: 6,000 clients, 400 tables, 25,000 requests a second and two hours. One machine of 32 cores cannot
show that, since its clients, production and eight test servers would take each other's cores, and a hop costs it microseconds.

1. Does `orders` hold 25,000 requests a second directly, with a steady p99, for an hour or more?
2. What share of the direct rate does production keep while it is recorded, with its server on a machine of its own?
3. After an hour of recording, how long is it from `capture stop` to the verdict on eight servers, against the limit, and where does that time go?
4. How late do single requests run at production's pace?
