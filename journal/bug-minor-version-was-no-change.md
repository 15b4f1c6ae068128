# A minor version counted as no change

**Found by** reading, while upgrades were made to count. A write that bypassed the gateways never ran on the new version, and the run was `consistent`.

**Cause.** A capture had only the major version.

**Fix.** It has the minor one too, and another one is an upgrade like any other. The control is exempt, since it must have the version that production runs now.

**Cost.** A test server with another minor version needs an accept file for bypassing writes. Earlier captures still lack the number.

**Tests.** `judging/minor-version-is-a-change`, from 14.12 to the newest 14.
