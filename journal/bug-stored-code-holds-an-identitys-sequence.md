# Stored code on an identity's sequence ended a replay

**Found by** a model-made review of the fix for views on such a sequence.

**How it showed.** A materialized view, a rule, a `BEGIN ATOMIC` routine or a policy used an identity's sequence, and the replay failed with "cannot drop sequence".

**Cause.** A replay turns an identity into a default, and `DROP IDENTITY` drops the sequence.

**Fix.** Rules and routines are emptied for that moment, as views are. A materialized view cannot be. So beside any other user the sequence stays, and the catalog is edited to say that it is no identity's.

**Left.** That edit takes a superuser. Without one, the replay is refused and names the object.

**Tests.** The scripts `stand-ins-under-stored-code` and `stand-ins-under-rules-and-routines`, and `replay/view-holds-an-identitys-sequence-without-a-superuser`, which is expected to fail.
