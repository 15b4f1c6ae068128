# A policy's columns were missed

**Found by** an independent model-run test of the ordering. A read under a policy ran ahead of an update that hid its row.

**Cause.** A policy that read its own table did so before the columns of that table's policies were known. A partition's policy names columns by the partition, which the analysis knew only as its parent.

**Fix.** The inner access finds those columns in a pass of its own. A table's rows go by the names of all its parts.

**Tests.** `ordering/policy-that-reads-its-own-table` and `ordering/partitions-own-policy-is-not-followed`.
