# The upgrade guide demoted the test server's superuser

Found by an independent model-run test of the operator's tools.

`pg_dumpall --roles-only` follows each `CREATE ROLE` with an `ALTER ROLE`, which also strikes a role that exists. If production's `admin` was no superuser, the test server's
only one lost that for good, and all later roles stayed without `LOGIN`. Without a superuser, the `ALTER ROLE` and each `GRANTED BY` were denied.

The guide's step now turns the two commands into one `CREATE ROLE`, and drops the grantors. `operations/guide-demotes-the-test-servers-superuser` runs the step as it is printed.
