# A report left out a cause, or changed the current plan

Found by independent model-run tests of the replay's core and of the operator's tools.

**A late cause.** A report traced only the first 2,000,000 mismatches, so a first cause after them had no group and no path. The limit is gone: the tally's memory
was bounded already. Cost: a report's time grows with all mismatches, as that of `mismatches` does. Case: `reports/report-leaves-out-a-late-cause`.

**The current plan.** A report that rebuilt an old run's lost plan gave it the next serial number, which made it the capture's current plan. If a later build exists,
a repair now keeps the lost plan's number, with a suffix that sorts after it. Cost: such a repair starts afresh if it is cut short.
Cases: `reports/report-makes-an-old-plan-current`, `reports/report-switches-the-current-plan`.
