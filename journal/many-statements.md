# Timing many statements

## Problem

Timings kept the first 4,000 names. With a schema for each of 250 tenants, 20 statements are 5,000 names. A report that first ran later lost its index, and `compare` passed
(`reports/schema-for-each-tenant`). It judged the pool of the rest as one steady statement.

## Options

| Option | Why not |
|---|---|
| Leave schemas out of a name | Users keep names in files, and one tenant's lost index would drown among 249 others. |
| Keep the statements that took longest | The statement that matters was fast in run A, so only run B would have it. |
| Pool by a coarser name once the table is full | Which names come first differs between runs, so the pools would not pair. |
| **Keep all, in less room** | Chosen. |

The limit came from the histograms: a plain one takes 2 KiB, and 1 KiB more for each doubling beyond 256 µs. The first 1,000 statements keep those, since the coordinator adds to the frequent ones all the time.
Later ones, and all that a report reads, are HdrHistogram's packed kind. Timings are saved 30 s less often for each 4,000 statements, so the vault grows as before. The comparison searched all statements for each one's
longest pause, and now keeps the two longest.

One run of 10,000 made-up statements with 20 requests each, on three cores of a busy machine:

| Histograms | Bytes a statement | Filling | Comparing | A report's summary |
|---|---|---|---|---|
| plain | 11,297 | 0.45 s | 6.0 s | 0.4 s |
| packed | 2,211 | 0.53 s | 6.1 s | 1.9 s |

The largest whole job that was checked has 5,000 statements. One of 60,000 twice ran out of its five minutes there before the comparison. Starting the cluster and capturing took three, and the first replay 71 s with its restore.

A limit stays, at 100,000 statements or 50 million characters, since the timings are one message. Past it `compare` counts the requests that it left out, and cannot pass. That holds for earlier releases' runs too.

## What a statement lost

`compare` multiplied a statement's total in A by the ratio of the typical latencies. Five slow requests in a hundred then gave a loss above B's whole total (`reports/compare-loses-more-than-the-total`).
The plain difference of the totals is no fix: one pause in A makes it negative for a statement that is surely slower. So that difference is held between two estimates: each request lost what a typical one did,
or each lost the same share. It counts for the requests of the side that has fewer.
